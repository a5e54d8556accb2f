//! Chores that keep the code and log stores whole and bounded. Any number of nodes may do them at once.

use std::collections::HashSet;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use futures::{StreamExt, stream};
use model::{Code, NodeConfig};
use serde_json::json;
use tokio::time::{Instant, timeout};

use super::code::{self, Blob};
use super::logs;
use super::servers::{Server, Servers, spawn, within};
use super::session::Session;
use crate::Mirror;
use crate::parcel::Parcel;

const PATIENCE: Duration = Duration::from_secs(30);
const RETRY: Duration = Duration::from_secs(1);
/// How soon a write that one server missed, though it stayed connected, is made good.
const LOOK_EVERY: Duration = Duration::from_secs(60);
/// How often every copy is read back and checked against its hash, besides whenever a server connects.
const SCRUB_EVERY: Duration = Duration::from_secs(24 * 3600);
/// How long code must go unused before it is deleted: far longer than any upload, start or backup takes.
const GRACE: Duration = Duration::from_secs(3600);
const REPAIRS_AT_ONCE: usize = 4;

/// Runs in the background from now on.
pub fn start_upkeep(config: &NodeConfig, mirror: Mirror) -> Result<()> {
    let servers = Servers::connect(config)?;
    let log_limits = logs::quota::LogLimits::new(&config.settings);
    spawn(async move {
        let look_after = |server| {
            let chores = CodeChores { servers: &servers, mirror: &mirror, server };
            futures::future::join(chores.forever(), logs::quota::enforce(server, log_limits))
        };
        join_all(servers.iter().map(look_after)).await;
    });
    Ok(())
}

struct CodeChores<'a> {
    servers: &'a Servers,
    mirror: &'a Mirror,
    server: &'a Server,
}

/// What is known of one server's disk, for as long as one session lasts.
#[derive(Default)]
struct Disk {
    sound: HashSet<Code>,
    unused: Option<Unused>,
}

/// The zips that nothing has used since some moment.
struct Unused {
    names: HashSet<String>,
    since: Instant,
    /// The stream's last sequence number at that moment.
    last: u64,
}

impl CodeChores<'_> {
    async fn forever(self) {
        let whole = metrics::gauge!("lanternfish_code_store_whole", "store" => self.server.name.to_string());
        loop {
            whole.set(0);
            let session = self.server.session().await;
            let (mut disk, scrubbed) = (Disk::default(), Instant::now());
            while scrubbed.elapsed() < SCRUB_EVERY {
                let done = self.round(&session, &mut disk).await;
                whole.set(u8::from(done.is_ok()));
                let done =
                    done.inspect_err(|error| tracing::warn!(store = %self.server.name, "code: {error:#}"));
                if timeout(if done.is_ok() { LOOK_EVERY } else { RETRY }, session.closed()).await.is_ok() {
                    break;
                }
            }
        }
    }

    async fn round(&self, session: &Session, disk: &mut Disk) -> Result<()> {
        // Repair can do with an old catalog. Deleting can't.
        let newest = self.mirror.catch_up().await.ok();
        let catalog = newest.clone().unwrap_or_else(|| self.mirror.catalog());
        let used: HashSet<_> = catalog.accounts.values().flat_map(|account| account.zips()).collect();
        disk.sound.retain(|code| used.contains(code));

        let unchecked: Vec<_> = used.difference(&disk.sound).copied().collect();
        let repair = |code| async move { self.make_sound(session, code).await.map(|()| code) };
        let results: Vec<_> =
            stream::iter(unchecked).map(repair).buffer_unordered(REPAIRS_AT_ONCE).collect().await;
        disk.sound.extend(results.iter().flatten());
        if newest.is_some() {
            let names = used.iter().map(|&code| Blob(Parcel::of(code)).name()).collect();
            delete_unused(session, &names, disk).await?;
        }
        results.into_iter().try_for_each(|result| result.map(drop))
    }

    async fn make_sound(&self, session: &Session, code: Code) -> Result<()> {
        let blob = Blob(Parcel::of(code));
        if within(blob.patience(), code::read(code, session)).await.is_ok() {
            return Ok(());
        }
        ensure!(session.is_open(), "the connection was lost");
        let sealed = code::seal(code, code::read_any(code, self.servers).await?).await?;
        within(blob.patience(), blob.write(session, &sealed)).await?;
        metrics::counter!("lanternfish_code_repairs_total").increment(1);
        Ok(())
    }
}

/// Deletes the zips that were unused in every round for [`GRACE`]. An upload of the same zip meanwhile
/// has higher sequence numbers, and so is spared.
async fn delete_unused(session: &Session, used: &HashSet<String>, disk: &mut Disk) -> Result<()> {
    if let Some(Unused { names, since, last }) = &mut disk.unused {
        names.retain(|name| !used.contains(name));
        if since.elapsed() < GRACE {
            return Ok(());
        }
        for name in names.iter() {
            let its_chunks = json!({ "filter": format!("{name}.*"), "seq": *last + 1 });
            within(PATIENCE, session.purge("CODE", its_chunks)).await?;
        }
    }
    let last = within(PATIENCE, session.extent("CODE")).await?.last;
    let first_chunks = within(PATIENCE, session.subjects("CODE", "code.*.0")).await?;
    let names = first_chunks.keys().filter_map(|subject| subject.strip_suffix(".0"));
    let names = names.filter(|name| !used.contains(*name)).map(str::to_owned).collect();
    disk.unused = Some(Unused { names, since: Instant::now(), last });
    Ok(())
}
