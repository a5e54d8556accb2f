//! The worker's part in making one clone: it hands the clone's cgroups to its init, and checks who ends up in them.
//!
//! The other part is [the clone's init](init). The template can stop or kill that process, so every
//! timeout is enforced here.

use std::fs::File;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream as BlockingStream;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use init::BuildError;
use linux::cgroup::OwnedCgroup;
use linux::{message, sys};
use rustix::event::{PollFd, PollFlags, poll};
use tokio::net::UnixStream;
use tokio::time::timeout;

use super::family::{Family, Membership};
use crate::machine::{Init, receipt};

/// How long a clone may take to enter its namespaces. An ordinary one needs less than a millisecond of CPU.
const ENTRY_TIMEOUT: Duration = Duration::from_secs(2);

/// A new clone's cgroup, and the files by which its init will move it there.
pub(super) struct Destination {
    pub cgroup: Arc<OwnedCgroup>,
    files: Vec<File>,
}

impl Destination {
    /// It blocks.
    pub fn create(
        family: &Family,
        memory_limit: impl FnOnce(&Arc<OwnedCgroup>) -> u64,
    ) -> anyhow::Result<Self> {
        let cgroup = family.cgroups.family.add_sandbox()?;
        cgroup.limit_memory(memory_limit(&cgroup))?;
        Ok(Self { files: cgroup.open_membership_files()?, cgroup })
    }
}

/// A clone that has passed every check. It waits for the name of its log stream.
pub(super) struct Checked {
    pub init: Arc<Init>,
    pub membership: Membership,
    /// The runtime's process.
    pub pidfd: OwnedFd,
    pub pid: u32,
    pub channel: UnixStream,
    pub output: BlockingStream,
    pub cgroup: Arc<OwnedCgroup>,
}

impl Checked {
    /// A spare waits for long enough to be killed, by the kernel or by an operator.
    pub fn has_ended(&self) -> bool {
        poll(&mut [PollFd::new(&self.pidfd, PollFlags::IN)], Some(&Default::default())) == Ok(1)
    }
}

/// Also returns the clone's `/tmp`. After a failure the caller must kill the template.
pub(super) async fn make_clone(
    family: &Arc<Family>,
    spawner: &OwnedFd,
    Destination { cgroup, files }: Destination,
) -> anyhow::Result<(Checked, OwnedFd)> {
    let (channel, far_channel) = UnixStream::pair()?;
    let far_channel = far_channel.into_std()?;
    far_channel.set_nonblocking(false)?;
    let (output, far_output) = init::output::workers_pair()?;
    message::send_bytes(spawner, &[0], &[far_channel.as_fd(), far_output.as_fd()])
        .context("the template has ended")?;
    drop((far_channel, far_output));

    let init = receipt(&channel).await?.pop().context("the clone's init did not name itself")?;
    let init = Arc::new(Init::new(init, family.init.keeper.clone())?);
    let membership = Membership::new(family.clone(), init.clone());
    family.make_room().await?;

    message::send_bytes(&channel, &[0], &files.iter().map(AsFd::as_fd).collect::<Vec<_>>())
        .context("the clone's init has ended")?;
    drop(files);
    let (pid, [pidfd, tmp]) = check(&channel, &init, &cgroup).await?;
    Ok((Checked { init, membership, pidfd, pid, channel, output, cgroup }, tmp))
}

/// Returns the clone's pid, its pidfd and its `/tmp`.
async fn check(
    channel: &UnixStream,
    init: &Init,
    cgroup: &Arc<OwnedCgroup>,
) -> anyhow::Result<(u32, [OwnedFd; 2])> {
    let [clone, tmp]: [OwnedFd; 2] =
        receipt(channel).await?.try_into().ok().context("the clone's init did not name the clone")?;
    let entered = timeout(ENTRY_TIMEOUT, receipt(channel)).await;
    init.keep_network_figures(entered.context("waiting for a clone to enter its sandbox")??);
    let (cgroup, pidfds): (_, [RawFd; 2]) = (cgroup.clone(), [init.as_fd().as_raw_fd(), clone.as_raw_fd()]);
    let is_alone = move || {
        let [init, clone] = [sys::pid_of(pidfds[0])?, sys::pid_of(pidfds[1])?];
        // A fork between two of the moves would be in only some of the hierarchies.
        cgroup.holds_only(&[init, clone]).map(|is_alone| (clone, is_alone))
    };
    let (pid, is_alone) = tokio::task::spawn_blocking(is_alone).await??;
    ensure!(is_alone, BuildError::failed_check("it is not alone in its own cgroups"));
    Ok((pid, [clone, tmp]))
}
