//! A template and its clones, as one unit. It lives until the template and all of the clones have been dropped.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use linux::cgroup::OwnedCgroup;
use tokio::sync::Mutex;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::freezer::{Freezer, FreezerHandle};
use crate::machine::Init;
use crate::mailbox::Mailboxes;

/// A clone's kernel structures are allocated before it joins its own cgroup, so the template is charged for them. This
/// much is allowed for each, and more for its page tables in proportion to the function's memory.
const OVERHEAD_BYTES_PER_CLONE: u64 = 1 << 20;
const MEMORY_PER_PAGE_TABLE_BYTE: u64 = 256;
/// A killed clone that takes longer than this to end is probably being held back by the template.
const CLONE_EXIT_TIMEOUT: Duration = Duration::from_secs(5);
/// The worker measures thousands of clones in a row, so they share one reading of their family's memory for this long.
const READING_LIFETIME: Duration = Duration::from_millis(20);

pub(crate) struct Cgroups {
    /// Holds the other two, and one for each clone.
    pub family: Arc<OwnedCgroup>,
    /// The template's init and the clone spawner. Clones depend on that init, so it is never frozen.
    pub helpers: Arc<OwnedCgroup>,
    pub template: Arc<OwnedCgroup>,
}

impl Cgroups {
    pub fn create(tenant: &Arc<OwnedCgroup>) -> anyhow::Result<Self> {
        let family = tenant.add_family()?;
        let (helpers, template) = (family.add_sandbox()?, family.add_sandbox()?);
        // Every start and every connection waits for these, so they must not queue behind hundreds of busy clones.
        helpers.raise_cpu_weight()?;
        template.raise_cpu_weight()?;
        Ok(Self { family, helpers, template })
    }
}

pub(super) struct Family {
    /// The template's. Its pid namespace contains those of the clones, so they all die with it.
    pub init: Arc<Init>,
    pub cgroups: Cgroups,
    mailboxes: Arc<Mailboxes>,
    /// It is never at rest, so the helpers are capped like a sandbox and never frozen.
    _helpers: FreezerHandle,
    memory_bytes: u64,
    has_template: AtomicBool,
    clones: AtomicU64,
    /// Those of the clones that starts have taken, which leaves out the spare.
    sharing_clones: AtomicU64,
    /// For how many clones the limits of the template and its helpers have room.
    room_for_clones: AtomicU64,
    raising: Mutex<()>,
    last_reading: std::sync::Mutex<Option<(Instant, [u64; 2])>>,
}

impl Family {
    pub fn new(init: Arc<Init>, cgroups: Cgroups, memory_mb: u32, freezer: &Freezer) -> Arc<Self> {
        let memory_bytes = u64::from(memory_mb) << 20;
        Arc::new(Self {
            mailboxes: Mailboxes::beneath(init.clone()),
            init,
            _helpers: freezer.admit(cgroups.helpers.clone(), memory_mb, false),
            cgroups,
            memory_bytes,
            has_template: true.into(),
            clones: 0.into(),
            sharing_clones: 0.into(),
            room_for_clones: 0.into(),
            raising: Mutex::default(),
            last_reading: Default::default(),
        })
    }

    pub fn as_template(self: &Arc<Self>) -> FamilyMember {
        FamilyMember { family: Arc::downgrade(self), is_template: true }
    }

    pub fn as_clone(self: &Arc<Self>) -> FamilyMember {
        FamilyMember { family: Arc::downgrade(self), is_template: false }
    }

    /// Raises the limits of the template and its helpers, if they do not yet allow for all of the clones.
    pub async fn make_room(&self) -> anyhow::Result<()> {
        let _one_at_a_time = self.raising.lock().await;
        let clones = self.clones.load(Relaxed);
        if clones > self.room_for_clones.load(Relaxed) {
            let room = clones.next_power_of_two().max(4);
            let limit = self.template_limit(room);
            let cgroups = [self.cgroups.helpers.clone(), self.cgroups.template.clone()];
            spawn_blocking(move || cgroups.iter().try_for_each(|cgroup| cgroup.raise_memory_limit(limit)))
                .await??;
            self.room_for_clones.store(room, Relaxed);
        }
        Ok(())
    }

    /// Kills the template's processes, and leaves the clones alone.
    pub fn kill_template(&self) {
        self.has_template.store(false, Relaxed);
        let cgroup = self.cgroups.template.clone();
        // Without a runtime the worker is stopping, which kills everything.
        if let Ok(runtime) = tokio::runtime::Handle::try_current() {
            runtime.spawn_blocking(move || cgroup.kill());
        }
    }

    /// The memory of the whole family, and of the template's cgroup.
    fn read_memory(&self) -> [u64; 2] {
        let mut last = self.last_reading.lock().expect("nothing panics while holding it");
        last.take_if(|(at, _)| at.elapsed() > READING_LIFETIME);
        let read = || [&self.cgroups.family, &self.cgroups.template].map(|it| it.total_memory_bytes());
        last.get_or_insert_with(|| (Instant::now(), read())).1
    }

    fn template_limit(&self, clones: u64) -> u64 {
        self.memory_bytes
            + clones * (OVERHEAD_BYTES_PER_CLONE + self.memory_bytes / MEMORY_PER_PAGE_TABLE_BYTE)
    }

    /// A clone can leave memory behind by handing a descriptor to the template or a sibling. No live sandbox's limit
    /// covers that memory, so the family as a whole is held to the sum of its limits. It blocks.
    fn enforce_memory_limit(&self) {
        let room = self.room_for_clones.load(Relaxed);
        let limit = 2 * self.template_limit(room) + self.clones.load(Relaxed) * self.memory_bytes;
        // The room for `/tmp` is not for sockets. Without root every member has it from the start.
        if self.cgroups.family.socket_bytes() > limit {
            return self.init.kill();
        }
        match self.cgroups.family.shrink_to(limit + self.cgroups.family.room_for_tmp()) {
            Ok(true) => {}
            Ok(false) => self.init.kill(),
            Err(error) => tracing::warn!("can't limit the memory of a template's clones: {error:#}"),
        }
    }
}

/// Lets a monitor measure the family of its sandbox, without keeping that family alive.
#[derive(Clone)]
pub(crate) struct FamilyMember {
    family: Weak<Family>,
    is_template: bool,
}

impl FamilyMember {
    /// The shares add up to the family's memory. A live template has its own cgroup's, and the clones divide the rest.
    pub fn share_bytes(&self) -> u64 {
        let Some(family) = self.family.upgrade() else { return 0 };
        let ([total, template], clones) = (family.read_memory(), family.sharing_clones.load(Relaxed));
        let template = if family.has_template.load(Relaxed) { template } else { 0 };
        match (self.is_template, clones) {
            (true, 0) => total,
            (true, _) => template,
            (false, _) => total.saturating_sub(template) / clones.max(1),
        }
    }
}

/// One clone's place in its family. Dropping it kills the clone.
pub(crate) struct Membership {
    family: Arc<Family>,
    init: Arc<Init>,
    is_sharing: bool,
}

impl Membership {
    pub(super) fn new(family: Arc<Family>, init: Arc<Init>) -> Self {
        family.clones.fetch_add(1, Relaxed);
        Self { family, init, is_sharing: false }
    }

    /// Gives this clone a share of the family's memory. A spare has none, because nobody would measure it.
    pub(super) fn begin_sharing(&mut self) {
        self.is_sharing = true;
        self.family.sharing_clones.fetch_add(1, Relaxed);
    }

    pub fn mailboxes(&self) -> Arc<Mailboxes> {
        self.family.mailboxes.clone()
    }

    pub fn member(&self) -> FamilyMember {
        self.family.as_clone()
    }
}

impl Drop for Membership {
    fn drop(&mut self) {
        self.init.kill();
        let (family, init) = (self.family.clone(), self.init.clone());
        let is_sharing = self.is_sharing;
        let Ok(runtime) = tokio::runtime::Handle::try_current() else { return };
        runtime.spawn(async move {
            // A pid namespace ends only when all of its processes have been reaped, even the template's children.
            if timeout(CLONE_EXIT_TIMEOUT, init.ended()).await.is_err() {
                family.kill_template();
                init.ended().await;
            }
            family.clones.fetch_sub(1, Relaxed);
            family.sharing_clones.fetch_sub(is_sharing.into(), Relaxed);
            spawn_blocking(move || family.enforce_memory_limit());
        });
    }
}
