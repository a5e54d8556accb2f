//! Which checkout is on sale, and the ways in which a sale can differ from the plain one.

use std::num::NonZeroUsize;
use std::path::PathBuf;

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Options for onsale")]
pub struct SaleOptions {
    /// The function that the buyers call.
    #[arg(long, default_value = "tiny")]
    pub(super) checkout: Checkout,
    /// Turn on SnapStart for the checkout.
    #[arg(long)]
    pub(super) snapstart: bool,
    /// Tag the checkout so that an invoke runs again if its host is lost.
    #[arg(long)]
    pub(super) retry_on_host_loss: bool,
    /// How many workers share the machine. By default one, as operators run it, or ten if one is to fail or be slow.
    #[arg(long, value_name = "N")]
    workers: Option<NonZeroUsize>,
    /// Hold this many sales in a row on one cluster, each for a new tenant.
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..))]
    pub(super) sales: u32,
    /// After those, hold one more sale for each of these, with that one change to the checkout.
    #[arg(long, value_name = "CHANGE,...", value_delimiter = ',')]
    then: Vec<Change>,
    /// What to change about the sale.
    #[arg(long = "variant", value_name = "NAME,...", value_delimiter = ',')]
    variants: Vec<Variant>,
    /// Draw concurrency and wait over time, as SVG. Of several sales, each gets its number in the file's name.
    #[arg(long, value_name = "FILE")]
    pub(super) plot: Option<PathBuf>,
    /// Write each buyer's wait by stage, as CSV. Several sales' files are numbered in the same way.
    #[arg(long, value_name = "FILE")]
    pub(super) timings: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Checkout {
    /// A Python handler that imports next to nothing, in a zip of 20 MB.
    Tiny,
    /// It uses boto3, requests and pydantic.
    Python,
    /// The same as a Django application, which makes an ID at import.
    Django,
    /// The same with FastAPI.
    Fastapi,
    /// It uses the AWS SDK's DynamoDB client, axios and zod.
    Node,
    /// The same behind Fastify, with an ID that is made at import.
    Fastify,
}

/// How a later sale's checkout differs from the first's.
#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Change {
    /// As with `--checkout node`.
    Node,
    /// As with `--prime`.
    Prime,
    /// As with `--retry-on-host-loss`.
    RetryOnHostLoss,
}

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Variant {
    /// The tiny checkout is written for Node.
    Node,
    /// The tiny checkout is a native program.
    Native,
    /// Buyers arrive at the full rate from the first moment.
    Step,
    /// The hosts are already full of other tenants' idle sandboxes.
    FullHosts,
    /// The partition is as the design describes it: every host holds 400 sandboxes, and other tenants send 100,000
    /// invokes a second to native handlers.
    BusyPartition,
    /// At the peak the alias moves to new code, and ten seconds later it is rolled back.
    AliasMove,
    /// Two tenants each have a sale of the full size.
    TwoSales,
    /// One worker in ten has lost 60% of its share of the machine's CPU, sandboxes included.
    SlowWorker,
    /// Another tenant burns CPU, memory, logs and forks beside the sale, and makes random legal calls.
    Hostile,
    /// Buyers come through a function URL, over HTTP/1.1, each on a new TLS connection.
    Url,
    /// The busiest worker dies at the peak.
    WorkerDies,
    /// The busiest worker freezes at the peak, until the sale is over.
    WorkerFreezes,
    /// The partition's owner dies at the peak.
    OwnerDies,
    /// For a cluster on other machines, where you cause faults during the hold, to what `--harm` names.
    Outages,
    /// The date was known, and the tenant booked provisioned concurrency for it, by a scheduled action.
    Provisioned,
    /// The partition has room for half the sale, and at the peak each buyer comes five times over.
    Overload,
    /// The checkout is deleted after the sale, so all its sandboxes go at once.
    Teardown,
}

impl SaleOptions {
    pub(super) fn has(&self, variant: Variant) -> bool {
        self.variants.contains(&variant)
    }

    pub(super) fn workers(&self) -> usize {
        let needs_others =
            [Variant::SlowWorker, Variant::WorkerDies, Variant::WorkerFreezes].map(|it| self.has(it));
        self.workers.map_or(if needs_others.contains(&true) { 10 } else { 1 }, NonZeroUsize::get)
    }

    /// One item for each sale, in order.
    pub(super) fn changes(&self) -> impl Iterator<Item = Option<Change>> {
        (0..self.sales).map(|_| None).chain(self.then.iter().copied().map(Some))
    }

    pub(super) fn is_one_sale(&self) -> bool {
        self.changes().count() == 1
    }

    pub(super) fn is_plain(&self) -> bool {
        self.variants.is_empty()
    }

    /// How many checkouts are on sale at once.
    pub(super) fn checkouts(&self) -> usize {
        if self.has(Variant::TwoSales) { 2 } else { 1 }
    }
}
