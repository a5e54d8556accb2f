//! Each scenario opens a [`Lab`](crate::session::Lab), deploys, drives load, reports figures, and hands the
//! lab back to be checked.

mod alias;
mod chaos;
mod churn;
mod cold;
mod disks;
mod events;
mod failover;
mod history;
mod logs;
mod onsale;
mod overload;
mod rebalance;
mod region;
mod saturation;
mod stale_host;
mod starts;
mod streams;
mod ticks;
mod upgrade;
mod versions;
mod warm;
mod zone;

use anyhow::Result;
use clap::ValueEnum;
pub use onsale::SaleOptions;
pub use upgrade::NEXT_RELEASE_VARIABLE;

use crate::cluster::Shape;
use crate::report::Report;
use crate::session::Options;

#[derive(Clone, Copy, Debug, ValueEnum)]
pub enum Scenario {
    /// The cost of a warm invoke, beside that of an nginx proxy hop.
    Warm,
    /// The first chunk and the speed of a streamed response, and its effect on a neighbour.
    Streams,
    /// The first invoke of code that no worker has seen, for each runtime, and with SnapStart.
    Cold,
    /// What one start of a real checkout costs in CPU and memory, as a clone and not, and after templates were lost.
    Starts,
    /// Starts on one worker that holds 4,000 sandboxes, where each must evict another.
    Churn,
    /// A checkout goes from idle to 20,000 concurrent runs in ten seconds, among other tenants.
    Onsale,
    /// A partition with 30,000 live leases loses its owner, in many ways.
    Failover,
    /// The same partition's owner is killed, cut off or paused together with its whole zone, which then returns.
    Zone,
    /// Busy hosts die, pause, slow down and are cut off.
    StaleHost,
    /// Aliases move, limits fall and functions go, while the news can't get everywhere.
    Alias,
    /// 40,000 tenants on 3,000 full hosts, at the highest rate that they hold.
    Region,
    /// One owner grants 100,000 leases a second to 128 callers, and is paused for a tenth of a second.
    Leases,
    /// A front-end, an owner or a worker is offered five times what it can serve.
    Overload,
    /// A sale whose handlers compute is up to ten times too large for its worker, among other tenants.
    Saturation,
    /// Events, while every role is killed, paused, cut off and wiped, and beside a backlog of a million.
    Async,
    /// 100,000 schedules, of which 40,000 are due in one second, and then a dispatcher's faults.
    Ticks,
    /// A busy tenant, and then its hosts, are moved to another partition.
    Rebalance,
    /// A sale and events run through a rolling upgrade, a rollback and a second upgrade.
    Upgrade,
    /// Random faults of every role, under load and changes.
    Chaos,
    /// The stores come back with empty, old, damaged and full disks.
    Disks,
    /// 40,000 functions print 500,000 lines a second, and a request is found among a million lines.
    Logs,
    /// 40,000 tenants have 100 versions each, and every node loads that catalog.
    Versions,
    /// A million runs a second of 40,000 tenants are counted, and read back.
    History,
}

impl Scenario {
    pub async fn run(self, options: &Options) -> Result<Report> {
        let lab = match self {
            Self::Warm => warm::run(options).await?,
            Self::Streams => streams::run(options).await?,
            Self::Cold => cold::run(options).await?,
            Self::Starts => starts::run(options).await?,
            Self::Churn => churn::run(options).await?,
            Self::Onsale => onsale::run(options).await?,
            Self::Failover => failover::run(options).await?,
            Self::Zone => zone::run(options).await?,
            Self::StaleHost => stale_host::run(options).await?,
            Self::Alias => alias::run(options).await?,
            Self::Region => region::run(options).await?,
            Self::Leases => region::leases::run(options).await?,
            Self::Overload => overload::run(options).await?,
            Self::Saturation => saturation::run(options).await?,
            Self::Async => events::run(options).await?,
            Self::Ticks => ticks::run(options).await?,
            Self::Disks => disks::run(options).await?,
            Self::Logs => logs::run(options).await?,
            Self::Versions => versions::run(options).await?,
            Self::History => history::run(options).await?,
            Self::Rebalance => rebalance::run(options).await?,
            Self::Upgrade => upgrade::run(options).await?,
            Self::Chaos => chaos::run(options).await?,
        };
        let cases_exist = lab.check_cases();
        let report = lab.close(self.to_possible_value().expect("none is hidden").get_name().into());
        cases_exist.map(|()| report)
    }
}

/// `full` at this scale, but at least `least`.
fn scaled(full: usize, scale: f64, least: usize) -> usize {
    ((full as f64 * scale).round() as usize).max(least)
}

/// One partition of at least this many simulated hosts. The last workers have one each, to fail alone.
fn cell(hosts: usize, lone_hosts: usize) -> Shape {
    let rest = hosts - lone_hosts;
    let hosts_per_worker = rest.div_ceil(13);
    Shape {
        simulated: true,
        separate_machines: true,
        frontend_threads: hosts.div_ceil(75),
        workers: rest.div_ceil(hosts_per_worker),
        hosts_per_worker,
        lone_hosts,
        ..Shape::default()
    }
}
