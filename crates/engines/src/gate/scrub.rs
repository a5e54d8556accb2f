//! Watching over a member that has passed the gate. etcd never notices that its database has changed.
//!
//! etcd's own corruption checks stay off: they compare each member with the leader alone, and their alarm stops all
//! writes, even with two sound members.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use catalog::etcd::connect_to;
use etcd_client::Client;
use futures::future::join_all;
use model::NodeConfig;
use tokio::time::{Instant, sleep, timeout};

use super::audit::{self, State};
use super::disk;
use super::permit::Permit;
use super::rejoin::{Others, Verdict};

/// How often the members' revisions are compared.
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A scrub reads all that the member has, so a large one is scrubbed less often.
const MIN_SCRUB_INTERVAL: Duration = Duration::from_secs(5);
const SCRUB_BYTES_PER_S: u64 = 2 << 20;

/// Returns once this node's member is damaged and a majority is sound. A restart then repairs it.
pub async fn until_repair_is_due(config: &NodeConfig) -> Result<()> {
    let (mut due, mut said, mut is_sound) = (Instant::now(), String::new(), false);
    let connect =
        async || anyhow::Ok((connect_to(config.node.address, config).await?, Others::connect(config).await?));
    let (mut me, mut others) = connect().await?;
    loop {
        sleep(POLL_INTERVAL).await;
        if audit::revision_of(&me).await.is_none() {
            others.extend_log().await;
            continue;
        }
        _ = disk::forget_join(&config.data_dir);
        _ = Permit::Bootstrap.spend(&config.data_dir);
        if is_sound {
            send_heartbeat(&me).await;
        }
        if Instant::now() < due && !have_diverged(&me, &others).await {
            continue;
        }
        // After a cut has healed, TCP may keep an old connection silent for long.
        (me, others) = connect().await?;
        let mut bytes = 0;
        let outcome = scrub(config, &me, &others, &mut bytes).await;
        let rest = Duration::from_secs(bytes / SCRUB_BYTES_PER_S);
        due = Instant::now() + rest.max(MIN_SCRUB_INTERVAL);
        is_sound = outcome.is_ok();
        match outcome {
            Ok(Some(why)) => {
                tracing::error!("restarting etcd to repair it from the others, because {why}");
                return Ok(());
            }
            Ok(None) => said.clear(),
            Err(error) => {
                let says = format!("{error:#}");
                if says != said {
                    tracing::warn!("{says}");
                }
                said = says;
                due = Instant::now();
            }
        }
        // Members that have diverged bring the next scrub forward, but not by more than this.
        sleep(rest / 16).await;
    }
}

/// Says that the scrubs go on, and that the last one passed. This process has no port for metrics, so it makes a call that
/// nothing else makes, which the member counts. The alert `EtcdNotScrubbed` watches that count.
async fn send_heartbeat(me: &Client) {
    _ = timeout(audit::TIMEOUT, me.clone().leases()).await;
}

/// Reads are linearizable, so a later one finds a lower revision only if the members' histories differ.
async fn have_diverged(me: &Client, others: &Others<'_>) -> bool {
    let read = async || join_all(others.members.iter().chain([me]).map(audit::revision_of)).await;
    let (earlier, later) = (read().await, read().await);
    earlier.iter().flatten().max().zip(later.iter().flatten().min()).is_some_and(|(high, low)| low < high)
}

/// Why this member should be replaced, if it should. An error means that it can't be told yet.
async fn scrub(
    config: &NodeConfig,
    me: &Client,
    others: &Others<'_>,
    bytes: &mut u64,
) -> Result<Option<String>> {
    let began = SystemTime::now();
    let status = timeout(audit::TIMEOUT, me.clone().status()).await??;
    *bytes += status.db_size() as u64;
    let members: Vec<_> = others.members.iter().chain([me]).collect();
    let mut states = audit::compare(&members).await;
    let Some(mut mine) = states.pop().flatten() else { bail!("this member did not answer its scrub") };
    let in_database = audit::find_damage(me, &config.data_dir).await;
    if let Ok(Some(damage)) = &in_database {
        mine = State::Damaged(damage.clone());
    }
    let check =
        || disk::check_beneath_member(&config.data_dir, status.raft_applied_index(), status.db_size() as u64);
    match check() {
        Ok(size) => *bytes += size,
        // etcd may be writing or deleting that file just now.
        Err(first) => {
            sleep(POLL_INTERVAL).await;
            let damage = format!("{first:#}");
            ensure!(
                check().is_err_and(|second| format!("{second:#}") == damage),
                "etcd's files changed during a scrub"
            );
            mine = State::Damaged(damage);
        }
    }
    let answered = || states.iter().flatten();
    let why = match &mine {
        State::Damaged(why) => why.clone(),
        _ if answered().any(|theirs| mine.agrees_with(theirs)) => {
            in_database.context("can't check this member's database")?;
            disk::record_scrub(&config.data_dir, began)?;
            return Ok(None);
        }
        _ if answered().count() == 0 => bail!("no other member answered this one's scrub"),
        _ => "no other member has the same records".into(),
    };
    if let Some(quorum) = others.quorum().await
        && matches!(quorum.judge().await?, Verdict::Sound)
    {
        return Ok(Some(why));
    }
    for (theirs, member) in states.iter().zip(&others.members) {
        if theirs.as_ref().is_some_and(|theirs| theirs.rank() > mine.rank()) {
            audit::pass_lead(me, member).await?;
        }
    }
    bail!("this member may be damaged ({why}), but is kept until a majority is up without it, and agrees")
}
