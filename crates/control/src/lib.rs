//! The control plane. Any number of nodes may serve at once. A node's disk has only second copies: of where logs end, and of
//! revocations and usage that wait for the bucket.
//!
//! A front-end has checked each request's signature and says whose it is. A change is worked out on a
//! snapshot, committed to etcd if the tenant's account is still as the snapshot had it, and acknowledged
//! once the owner of the tenant's partition has applied it: see [`caller::Caller::edit`].

mod access;
mod bodies;
mod bucket_health;
mod caller;
mod catalog_share;
mod compile;
mod console;
mod cpu_share;
mod dead_letters;
mod error;
mod history;
mod images;
mod keys;
mod lambda;
mod liveness;
mod logs;
mod operator;
mod owners;
mod quotas;
mod request;
mod runtimes;
mod services;
mod sts;
mod triggers;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use axum::Router;
use axum::extract::{MatchedPath, Request};
use axum::middleware::{self, Next};
use axum::response::Response;
use blobs::CodeStore;
use blobs::backup::revocations::Revocations;
use catalog::{Change, Etcd, Mirror};
use event_log::Bus;
use function_logs::LogService;
use jetstream::StoreClock;
use model::{Catalog, NodeConfig, Principal, Revision, Role, Topology};
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use tracing::Instrument;
use usage::UsageService;

use crate::error::{Error, Result, unavailable};
pub use crate::owners::confirm_everywhere;

/// How often a change is worked out anew after losing a race to another node's.
const MAX_RACES: u32 = 30;
/// No commit is sent later than this after a change was first worked out, however few races it has lost.
const SEND_COMMIT_WITHIN: Duration = Duration::from_secs(8);
/// How long a read waits for a change that has been announced, before it cancels it. The commit follows by one round trip
/// to etcd, and this is the longest that we allow one. With less, frequent reads would cancel a slow node's every try.
const COMMIT_HEAD_START: Duration = Duration::from_secs(3);
const CATCH_UP_WITHIN: Duration = Duration::from_millis(100);
const CANCEL_WITHIN: Duration = Duration::from_secs(3);
/// Each takes a thread, and memory for a zip.
const UPLOADS_AT_ONCE: usize = 8;
/// A call with more than these bytes takes up to three times as much memory, until its zip is stored.
const LARGE_UPLOAD_BYTES: u64 = 70 << 20;
const LARGE_UPLOADS_AT_ONCE: usize = 2;

pub async fn run(config: NodeConfig) -> anyhow::Result<()> {
    let identity = wire::Identity::load(&config)?;
    let code = CodeStore::connect(&config)?;
    let bucket = code.bucket()?.clone();
    let mirror = Mirror::start(&config).await?;
    mirror.until_version_is_spoken(&config).await?;
    let dispatchers = Bus::connect(&config)?;
    let store_clock = dispatchers.follow_clock();
    let owners = owners::Owners::link(&config.topology, &identity);
    let logs = LogService::start(
        &config,
        bucket.clone(),
        store_clock.clone(),
        mirror.clone(),
        Box::new(owners.clone()),
        logs::groups::stored_limits,
    )
    .await?;
    let clock = store_clock.clone();
    let clock = Box::new(move || clock.now_at_least() / 1000);
    let workers = history::worker_names(mirror.clone(), &config.topology);
    let lease_ages = history::lease_ages(owners.clone());
    let usage = UsageService::start(&config, bucket.clone(), clock, mirror.clone(), workers, lease_ages)?;
    let is_migrated = blobs::migration::start(&config, code.clone(), mirror.clone())?;
    let revocations =
        Revocations::start(bucket.clone(), Etcd::connect(&config).await?, &mirror, &config.data_dir);
    let control = Arc::new(Control {
        quotas: Arc::new(quotas::Quotas::new(config.settings.clone(), bucket.clone())),
        bucket_health: bucket_health::BucketHealth::watch(
            &config,
            bucket.clone(),
            mirror.clone(),
            is_migrated,
        )
        .await?,
        revocations,
        owners,
        code,
        logs: logs.clone(),
        usage: usage.clone(),
        log_retention_hours: config.settings.log_retention_hours,
        seats: triggers::Seats::new(config.settings.sandboxes_per_host),
        store_clock,
        dispatchers,
        etcd: mirror.writer(&config).await?,
        mirror,
        tenant_locks: caller::TenantLockTable::default(),
        uploads: Arc::new(Semaphore::new(UPLOADS_AT_ONCE)),
        large_uploads: Arc::new(Semaphore::new(LARGE_UPLOADS_AT_ONCE)),
        pulls: images::Lanes::default(),
        egress: init::EgressPolicy::new(&config),
        settings: config.settings.clone(),
        compilers: compile::CompilerSlots::default(),
        added_images: image::AddedImages::new(config.data_dir.join("runtimes"))?,
        tenants_dealt: AtomicUsize::new(rand::random::<u16>().into()),
        url_base: url_base(&config),
        topology: config.topology.clone(),
    });
    tokio::task::spawn_local(control.quotas.clone().measure_catalog(control.mirror.clone()));
    // This comes before our first write, which a full etcd would refuse.
    tokio::task::spawn_local(control.etcd.clone().manage_space());
    control.commit_patiently(Change::first_incarnation).await;
    control
        .commit_patiently(|| Change::cluster_version(Revision(0), model::Release::current().protocol))
        .await;
    keys::enter_operator_key(&control, &config.credentials_dir).await?;
    tokio::spawn(runtimes::prepare_in_background(control.clone()));
    tokio::spawn(services::secrets::remove_expired(control.clone()));
    tokio::spawn(services::iam::note_remaining_roles(control.clone()));
    tokio::spawn(compile::compile_in_background(control.clone()));
    tokio::spawn(images::background::take_over_expired(control.clone()));
    triggers::start_upkeep(&control);

    let cpu_shares = cpu_share::CpuShares::new(config.settings.control_cpu_percent_per_tenant);
    let routes = Router::new()
        .merge(
            lambda::routes()
                .route_layer(middleware::from_fn_with_state(control.clone(), triggers::mappings::serve_tags)),
        )
        .merge(console::routes())
        .merge(dead_letters::routes())
        .merge(history::routes())
        .merge(keys::routes())
        .merge(logs::routes())
        .merge(operator::routes())
        .merge(services::routes())
        .merge(triggers::routes())
        .fallback(error::unsupported)
        .method_not_allowed_fallback(error::unsupported)
        .layer(middleware::from_fn_with_state(control.clone(), access::authorize))
        .layer(middleware::from_fn_with_state(control.clone(), keys::refuse_revoked))
        .layer(middleware::from_fn_with_state(bodies::StalledFrontEnds::default(), bodies::read_to_end))
        .layer(middleware::from_fn(observe))
        .layer(middleware::from_fn_with_state(cpu_shares.clone(), cpu_share::meter_call))
        .layer(middleware::from_fn(liveness::run_call))
        .layer(middleware::from_fn_with_state(cpu_shares, cpu_share::delay_call))
        .with_state(control)
        .into_make_service_with_connect_info::<liveness::Connection>();
    let (stop, stopped) = tokio::sync::oneshot::channel();
    let address = config.node.address;
    let listener =
        FrontEnds { socket: Some(wire::Listener::bind(&identity, address)?), stopped, address, logs, usage };
    metrics::gauge!(model::READY_GAUGE).set(1);
    let mut terminate = signal(SignalKind::terminate())?;
    let stopping = async move {
        terminate.recv().await;
        _ = stop.send(());
        liveness::finish_calls().await
    };
    Ok(axum::serve(listener, routes).with_graceful_shutdown(stopping).await?)
}

struct Control {
    topology: Topology,
    url_base: String,
    etcd: Etcd,
    mirror: Mirror,
    code: CodeStore,
    bucket_health: bucket_health::BucketHealth,
    revocations: Revocations,
    logs: LogService,
    usage: UsageService,
    log_retention_hours: u32,
    seats: triggers::Seats,
    dispatchers: Bus,
    store_clock: StoreClock,
    owners: owners::Owners,
    quotas: Arc<quotas::Quotas>,
    tenant_locks: caller::TenantLockTable,
    uploads: Arc<Semaphore>,
    large_uploads: Arc<Semaphore>,
    pulls: images::Lanes,
    egress: init::EgressPolicy,
    settings: model::Settings,
    compilers: compile::CompilerSlots,
    added_images: image::AddedImages,
    /// New tenants are dealt round the partitions.
    tenants_dealt: AtomicUsize,
}

type Routes = Router<Arc<Control>>;

impl Control {
    /// With every change that any node has acknowledged.
    async fn catalog(&self) -> Result<Arc<Catalog>> {
        // A call may have waited in line behind others that found etcd down. While etcd is up, any wait is allowed.
        let overdue = async {
            sleep_until(liveness::arrival() + wire::GIVE_UP_AFTER).await;
            self.mirror.until_etcd_is_out_of_reach().await;
        };
        tokio::select! {
            biased;
            catalog = self.mirror.catch_up() => catalog.map_err(out_of_reach),
            () = overdue => Err(out_of_reach(anyhow::anyhow!("the call has waited for as long as it may"))),
        }
    }

    /// For a client's read. Any change to a relevant subject that was left in doubt before this call is in it, or will
    /// never be saved. That may cancel the change, so name only the subjects that the answer shows.
    async fn settled_catalog(&self, is_relevant: impl Fn(Principal) -> bool) -> Result<Arc<Catalog>> {
        let catalog = self.catalog().await?;
        let mut open: Vec<_> = catalog.intents.iter().map(|(subject, at)| (*subject, *at)).collect();
        open.retain(|(subject, _)| is_relevant(*subject));
        let mut are_settled = |catalog: &Arc<Catalog>| {
            open.retain(|(subject, announced)| catalog.intents.get(subject) == Some(announced));
            open.is_empty()
        };
        let mut catalogs = self.mirror.subscribe();
        if let Ok(Ok(settled)) = timeout(COMMIT_HEAD_START, catalogs.wait_for(&mut are_settled)).await {
            return Ok(settled.clone());
        }
        for (subject, announced) in open {
            self.etcd.cancel(subject, announced).await.map_err(out_of_reach)?;
        }
        self.catalog().await
    }

    /// As [`Self::settled_catalog`] while etcd answers promptly. Otherwise the last snapshot, for a read that must work without it.
    async fn recent_catalog(&self, is_relevant: impl Fn(Principal) -> bool) -> Arc<Catalog> {
        _ = timeout(CATCH_UP_WITHIN, self.mirror.catch_up()).await;
        if self.mirror.reaches_etcd() && self.mirror.catalog().intents.keys().any(|it| is_relevant(*it)) {
            _ = timeout(COMMIT_HEAD_START + CANCEL_WITHIN, self.settled_catalog(is_relevant)).await;
        }
        self.mirror.catalog()
    }

    /// Commits what `plan` makes of the newest catalog, and plans again whenever it loses a race. A client's change is
    /// given up once that client has gone.
    async fn transact<T>(&self, plan: impl Fn(&Catalog) -> Result<(Change, T)>) -> Result<(Revision, T)> {
        let deadline = Instant::now() + SEND_COMMIT_WITHIN;
        let too_slow =
            |_| Error::unavailable("The change took too long, and nothing was changed; retry later.");
        for races in 0..MAX_RACES {
            let prepare = async {
                let catalog = self.catalog().await?;
                let (mut change, answer) = plan(&catalog)?;
                fence(&mut change, &catalog)?;
                change.asked_at = liveness::arrival();
                // This comes first, so that it is on record by the time that the client is told anything, or gives up.
                self.etcd.announce(&mut change, &catalog).await.map_err(out_of_reach)?;
                drop(catalog);
                liveness::check_client_is_waiting().await.map(|()| (change, answer))
            };
            let (change, answer) = timeout_at(deadline, prepare).await.map_err(too_slow)??;
            match self.commit(change).await? {
                Some(revision) => return Ok((revision, answer)),
                None => tokio::time::sleep(Duration::from_millis(rand::random_range(0..=races.into()))).await,
            }
        }
        Err(Error::throttled("Rate Exceeded."))
    }

    async fn commit(&self, change: Change) -> Result<Option<Revision>> {
        let committed = self.etcd.commit(change).await;
        committed.map_err(|cause| unavailable(error::IN_DOUBT, &cause).in_doubt())
    }

    /// For a change that every node makes as it starts, and that only the first one commits.
    async fn commit_patiently(&self, change: impl Fn() -> Change) {
        while let Err(error) = self.etcd.commit(change()).await {
            tracing::warn!("can't write to etcd yet: {error:#}");
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }
}

fn out_of_reach(cause: anyhow::Error) -> Error {
    unavailable("The configuration store is out of reach and nothing was changed; retry later", &cause)
}

/// Keeps a change from being saved during a restore, or after the key that signed its call has been revoked. Neither
/// writes the change's own guard, so a check of the catalog alone could be overtaken.
fn fence(change: &mut Change, catalog: &Catalog) -> Result<()> {
    if catalog.is_being_restored {
        return Err(Error::unavailable("A backup is being restored, and nothing was changed; retry later."));
    }
    change.require_no_restore_since(catalog.revision);
    if let Some(key) = keys::key_of_this_call() {
        keys::check_unrevoked(catalog, &key)?;
        change.require_key(&key);
    }
    Ok(())
}

fn url_base(config: &NodeConfig) -> String {
    config.settings.function_url_base.clone().unwrap_or_else(|| {
        let port = config.topology.addresses(Role::Frontend).first().map_or(80, |address| address.port());
        format!("http://localhost:{port}")
    })
}

async fn observe(request: Request, next: Next) -> Response {
    let route = request.extensions().get().map_or("unknown", MatchedPath::as_str).to_owned();
    let headers = request.headers();
    let header = |name| headers.get(name).and_then(|value| value.to_str().ok());
    let span = tracing::info_span!(
        "call",
        method = %request.method(),
        route,
        request_id = header("x-amzn-requestid"),
        principal = header(model::PRINCIPAL_HEADER),
    );
    let response = next.run(request).instrument(span).await;
    let status = response.status().as_str().to_owned();
    metrics::counter!("lanternfish_control_calls_total", "route" => route, "status" => status).increment(1);
    response
}

/// Only front-ends reach the API, which is why their word on the caller is believed. Other nodes call about logs and usage.
struct FrontEnds {
    /// Closed when the node begins to stop, so that callers turn to another.
    socket: Option<wire::Listener>,
    stopped: tokio::sync::oneshot::Receiver<()>,
    address: std::net::SocketAddr,
    logs: LogService,
    usage: UsageService,
}

impl axum::serve::Listener for FrontEnds {
    type Io = wire::Stream;
    type Addr = std::net::SocketAddr;

    async fn accept(&mut self) -> (Self::Io, Self::Addr) {
        while let Some(socket) = &mut self.socket {
            tokio::select! {
                accepted = socket.accept() => match accepted {
                    (_, stream) if stream.purpose() != wire::Purpose::General => self.usage.accept(stream),
                    (Role::Frontend, stream) => return (stream, self.address),
                    (_, stream) => self.logs.accept(stream),
                },
                _ = &mut self.stopped => self.socket = None,
            }
        }
        std::future::pending().await
    }

    fn local_addr(&self) -> std::io::Result<Self::Addr> {
        Ok(self.address)
    }
}

/// In the form that Lambda uses, such as `2027-01-01T09:30:00.000+0000`.
fn timestamp(unix_ms: u64) -> String {
    let time = jiff::Timestamp::from_millisecond(unix_ms as i64).unwrap_or_default();
    time.strftime("%Y-%m-%dT%H:%M:%S%.3f+0000").to_string()
}
