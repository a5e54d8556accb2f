//! Has the partition's owner start a version's sandboxes before an alias sends it more traffic, and shift much traffic gradually.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures::future::join_all;
use model::{Account, Alias, Function, Revision, VersionNumber};
use protocol::{AliasMove, MAX_SHIFT_DELAY, PrewarmProgress, SHIFT_TIME};
use tokio::time::{Instant, sleep, timeout};
use uuid::Uuid;

use crate::Control;
use crate::caller::Caller;

/// After this the alias moves anyway, and invokes wait for whatever sandboxes are still missing.
const MAX_WAIT: Duration = Duration::from_secs(3);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

pub struct Prewarmed {
    /// The old version may get invokes until then, so the move must not be acknowledged sooner.
    pub shift_ends: Instant,
    /// The alias's when the wait began.
    old_revision_id: String,
    new_revision_id: MoveId,
}

impl Prewarmed {
    /// The alias's next revision ID. `None` if it has had a later change, perhaps a rollback, which this one must not undo.
    pub fn revision_after(&self, current: &Alias) -> Option<String> {
        if current.revision_id == self.old_revision_id {
            return Some(self.new_revision_id.0.to_string());
        }
        let began = self.new_revision_id.began();
        // The owner does not know this ID, so it shifts no traffic back to the version that the earlier move has replaced.
        (MoveId::of(current)?.began() < began).then(|| MoveId::new(began).0.to_string())
    }
}

/// The revision ID that a move gives its alias after a wait. It is a UUID of version 8, which ends with the catalog's revision
/// when the move began. That orders moves without a clock.
struct MoveId(Uuid);

impl MoveId {
    fn new(began: Revision) -> Self {
        let bytes = Uuid::from_u64_pair(rand::random(), began.0 as u64).into_bytes();
        Self(uuid::Builder::from_custom_bytes(bytes).into_uuid())
    }

    fn of(alias: &Alias) -> Option<Self> {
        Uuid::parse_str(&alias.revision_id).ok().filter(|id| id.get_version_num() == 8).map(Self)
    }

    fn began(&self) -> Revision {
        const WITHOUT_VARIANT: u64 = u64::MAX >> 2;
        Revision((self.0.as_u64_pair().1 & WITHOUT_VARIANT) as i64)
    }
}

/// Returns `None` unless it waited. It does not if the alias has no traffic, or if the change is a rollback.
pub async fn prewarm(
    control: &Arc<Control>,
    (account, read_at): (&Account, Revision),
    function: &Function,
    old: &Alias,
    new: &Alias,
) -> Option<Prewarmed> {
    let new_revision_id = MoveId::new(read_at);
    let new = &Alias { revision_id: new_revision_id.0.to_string(), ..new.clone() };
    let runtimes = control.mirror.catalog().runtimes.clone();
    let id_of = |number| function.version(number).map(|version| version.id_in_grants(&runtimes));
    // The history also has the versions that were rolled back from, and going forward to one again is an ordinary move.
    let is_rollback = |number| number == old.version || number < old.version && old.history.contains(&number);
    let gaining = versions_of(new).filter(|&it| !is_rollback(it) && share(new, it) > share(old, it));
    let moves = gaining.filter_map(|number| {
        Some(AliasMove {
            tenant: account.tenant.id,
            function: function.id,
            from: [id_of(old.version), old.canary.and_then(|canary| id_of(canary.version))],
            canary_parts_per_million: old.canary.map_or(0, |canary| canary.parts_per_million),
            to: id_of(number)?,
            parts_per_million: share(new, number),
            shifts_at: None,
        })
    });
    let (has_waited, is_gradual) = (AtomicBool::new(false), AtomicBool::new(false));
    let until_ready = async |mut alias_move: AliasMove| {
        while let PrewarmProgress { is_under_way: true, is_large } =
            control.owners.prewarm(account.home(), alias_move).await
        {
            if !has_waited.swap(true, Relaxed) {
                // A move that begins after this one then reads a higher revision. If this fails, that move gets a conflict.
                let platform = Caller::for_operator(control, account.tenant.id);
                tokio::spawn(async move { platform.touch().await });
            }
            if is_large {
                is_gradual.store(true, Relaxed);
                alias_move.shifts_at = Some(new.revision_key());
            }
            sleep(POLL_INTERVAL).await;
        }
    };
    _ = timeout(MAX_WAIT, join_all(moves.map(until_ready))).await;
    // The last question may still be on its way, and the owner's clock may be slower than ours.
    let shift =
        if is_gradual.into_inner() { (SHIFT_TIME + MAX_SHIFT_DELAY).mul_f64(1.02) } else { Duration::ZERO };
    has_waited.into_inner().then(|| Prewarmed {
        shift_ends: Instant::now() + shift,
        old_revision_id: old.revision_id.clone(),
        new_revision_id,
    })
}

fn versions_of(alias: &Alias) -> impl Iterator<Item = VersionNumber> {
    std::iter::once(alias.version).chain(alias.canary.map(|canary| canary.version))
}

/// In parts per million of the alias's invokes.
fn share(alias: &Alias, number: VersionNumber) -> u32 {
    match alias.canary {
        Some(canary) if canary.version == number => canary.parts_per_million,
        canary if alias.version == number => 1_000_000 - canary.map_or(0, |it| it.parts_per_million),
        _ => 0,
    }
}
