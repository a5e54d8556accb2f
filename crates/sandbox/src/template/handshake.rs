//! The worker's part in making one clone: it hands out the files of the clone's cgroups, and checks how they were used.
//!
//! The other part is [the clone's init](crate::helper). The template can stop or kill that process, so every
//! timeout is enforced here.

use std::fs::File;
use std::os::fd::{AsFd, AsRawFd, OwnedFd, RawFd};
use std::os::unix::net::UnixStream as BlockingStream;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use tokio::net::UnixStream;
use tokio::time::{sleep, timeout};

use super::family::{Family, Membership};
use crate::cgroup::{Loan, OwnedCgroup};
use crate::helper::FAILED_CHECK;
use crate::machine::{Init, receipt};
use crate::output::Log;
use crate::{inlet, message, sys};

/// How long tenant code may hold the cgroup files. An ordinary clone needs less than a millisecond of CPU.
const LOAN_TIMEOUT: Duration = Duration::from_secs(2);
/// A process that the worker is starting holds copies of the worker's descriptors for a moment.
const RETURN_TIMEOUT: Duration = Duration::from_millis(200);
/// How long a failed clone may take to die before its whole family is killed.
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(10);

/// A new clone's cgroup, and the files by which it will join.
pub(super) struct Destination {
    pub cgroup: Arc<OwnedCgroup>,
    loan: Loan,
    files: Vec<File>,
}

impl Destination {
    /// It blocks.
    pub fn create(family: &Family) -> anyhow::Result<Self> {
        let cgroup = family.add_cgroup()?;
        let (loan, files) = cgroup.lend()?;
        Ok(Self { cgroup, loan, files })
    }
}

/// A clone that has passed every check. It waits for the name of its log stream.
pub(super) struct Checked {
    pub init: Arc<Init>,
    pub membership: Membership,
    /// The runtime's process.
    pub pidfd: OwnedFd,
    pub channel: UnixStream,
    pub output: BlockingStream,
    pub cgroup: Arc<OwnedCgroup>,
}

/// This must be run to its end, or a hostile template could keep what it was lent.
pub(super) async fn make_clone(
    family: &Arc<Family>,
    spawner: &OwnedFd,
    Destination { cgroup, loan, files }: Destination,
) -> anyhow::Result<Checked> {
    let (channel, far_channel) = UnixStream::pair()?;
    let far_channel = far_channel.into_std()?;
    far_channel.set_nonblocking(false)?;
    let (output, far_output) = Log::pair()?;
    message::send_bytes(spawner, &[0], &[far_channel.as_fd(), far_output.as_fd()])
        .context("the template has ended")?;
    drop((far_channel, far_output));

    let init = receipt(&channel).await?.context("the clone's init did not name itself")?;
    let init = Arc::new(Init::new(init, family.init.keeper.clone())?);
    let membership = Membership::new(family.clone(), init.clone());
    family.make_room().await?;

    let lent = message::send_bytes(&channel, &[0], &files.iter().map(AsFd::as_fd).collect::<Vec<_>>());
    drop(files);
    let checked = async {
        lent.context("the clone's init has ended")?;
        check(&channel, &init, &cgroup, &loan).await
    };
    let pidfd = match checked.await {
        Ok(pidfd) => pidfd,
        Err(error) => {
            tokio::spawn(clean_up(family.clone(), cgroup, loan));
            return Err(error);
        }
    };
    inlet::refuse_descriptors(&channel);
    Ok(Checked { init, membership, pidfd, channel, output, cgroup })
}

/// Returns the clone's pidfd.
async fn check(
    channel: &UnixStream,
    init: &Init,
    cgroup: &Arc<OwnedCgroup>,
    loan: &Loan,
) -> anyhow::Result<OwnedFd> {
    let clone = receipt(channel).await?.context("the clone's init did not name the clone")?;
    timeout(LOAN_TIMEOUT, receipt(channel)).await.context("waiting for a clone to enter its sandbox")??;
    if timeout(RETURN_TIMEOUT, until_returned(loan)).await.is_err() && !loan.is_returned() {
        bail!("{FAILED_CHECK}it kept the files of its cgroups open");
    }
    let (cgroup, pidfds): (_, [RawFd; 2]) = (cgroup.clone(), [init.as_fd().as_raw_fd(), clone.as_raw_fd()]);
    let is_alone = move || {
        let [init, clone] = [sys::pid_of(pidfds[0])?, sys::pid_of(pidfds[1])?];
        // Version 1 moves single threads, and lists a process if any of its threads has joined.
        anyhow::Ok(sys::thread_count(clone)? == 1 && cgroup.holds_only(&[init, clone])?)
    };
    ensure!(
        tokio::task::spawn_blocking(is_alone).await??,
        "{FAILED_CHECK}it is not alone in its own cgroups"
    );
    Ok(clone)
}

/// After a failure, the siblings are spared if killing the clone and the template brings back all that was lent.
async fn clean_up(family: Arc<Family>, cgroup: Arc<OwnedCgroup>, loan: Loan) {
    family.kill_template();
    let until_empty = async {
        until_returned(&loan).await;
        loop {
            let cgroup = cgroup.clone();
            let emptied = move || cgroup.kill().and_then(|()| cgroup.holds_only(&[]));
            if let Ok(Ok(true)) = tokio::task::spawn_blocking(emptied).await {
                return;
            }
            sleep(Duration::from_millis(20)).await;
        }
    };
    if timeout(CLEANUP_TIMEOUT, until_empty).await.is_err() {
        family.init.kill();
    }
}

async fn until_returned(loan: &Loan) {
    while !loan.is_returned() {
        sleep(Duration::from_millis(2)).await;
    }
}
