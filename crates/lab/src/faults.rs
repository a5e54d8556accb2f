//! What the lab can do to a cluster on its own machine. Every fault is noted in the record.

use std::fmt;
use std::sync::mpsc::{self, RecvTimeoutError, TryRecvError};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use model::Role;
use rustix::process::{Pid, Signal, kill_process};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::clock::{self, now_us};
use crate::cluster::Node;
use crate::record;
use crate::session::Lab;

/// A slow node runs for a tenth of the time, in stalls too short to be taken for silence.
const STALL: Duration = Duration::from_millis(45);
const BREATH: Duration = Duration::from_millis(5);
const RIVALS_FOR_THE_CORE: usize = 3;

/// Nodes are given by name.
#[derive(Clone, Debug)]
pub enum Fault {
    /// SIGKILL. Healing starts the node again.
    Kill(String),
    /// The same, but it comes back with an empty disk.
    Wipe(String),
    /// SIGSTOP. A worker's sandboxes run on.
    Pause(String),
    Slow(String),
    /// Each node's event loop must share one core with busy threads.
    Starve(Vec<String>),
    /// Packets from the first node of each pair to the second are lost.
    Cut(Vec<(String, String)>),
}

impl Fault {
    pub fn cut_one_way(from: &[String], to: &[String]) -> Self {
        Self::Cut(pairs(from, to).collect())
    }

    pub fn cut(some: &[String], others: &[String]) -> Self {
        Self::Cut(pairs(some, others).chain(pairs(others, some)).collect())
    }
}

fn pairs(from: &[String], to: &[String]) -> impl Iterator<Item = (String, String)> {
    let all = from.iter().flat_map(|from| to.iter().map(|to| (from.clone(), to.clone())));
    all.filter(|(from, to)| from != to)
}

/// A fault that is in force. It took hold at some moment between these two times.
#[must_use = "a fault lasts until it is healed"]
pub struct Injected {
    pub asked_us: u64,
    pub done_us: u64,
    fault: Fault,
    /// Its place among the record's faults.
    number: usize,
    /// Each stops, and undoes its doing, when its sender is dropped.
    threads: Vec<(mpsc::Sender<()>, JoinHandle<()>)>,
}

impl Lab {
    /// Whether this cluster lets the lab inject it. One that does not is named on standard error.
    pub fn can_inject(&self, fault: &Fault) -> Result<bool> {
        ensure!(self.cluster.is_local()?, "the lab can inject faults only into a cluster on its own machine");
        let can = !matches!(fault, Fault::Cut(_)) || self.cluster.network().is_some();
        if !can {
            self.progress
                .say(&format!("SKIPPED: {fault}; only the lab's own clusters have links that it can cut"));
        }
        Ok(can)
    }

    pub async fn inject(&self, fault: Fault) -> Result<Injected> {
        let victims: Vec<Node> = match &fault {
            Fault::Kill(name) | Fault::Wipe(name) | Fault::Pause(name) | Fault::Slow(name) => {
                vec![self.cluster.node(name)?]
            }
            Fault::Starve(names) => {
                names.iter().map(|name| self.cluster.node(name)).collect::<Result<_>>()?
            }
            Fault::Cut(_) => Vec::new(),
        };
        let pids: Vec<Pid> = victims.iter().map(pid).collect::<Result<_>>()?;
        let frontends = self.cluster.names(&[Role::Frontend])?;
        let endpoint = frontends.iter().position(|name| victims.iter().any(|victim| victim.name == *name));

        let (asked_us, number) = (now_us(), self.record().faults.len());
        self.record().faults.push(record::Fault {
            during_us: asked_us..u64::MAX,
            endpoint: endpoint.map(|index| index as u16),
        });
        let mut threads = Vec::new();
        match &fault {
            Fault::Kill(_) | Fault::Wipe(_) => {
                kill_process(pids[0], Signal::KILL).with_context(|| format!("{fault}: it had died"))?
            }
            Fault::Pause(_) => {
                kill_process(pids[0], Signal::STOP).with_context(|| format!("{fault}: it had died"))?
            }
            Fault::Slow(_) => threads.push(spawn(move |healed| stutter(pids[0], healed))),
            Fault::Starve(_) => {
                let all = sched_getaffinity(None)?;
                let cores = (0..CpuSet::MAX_CPU).rev().filter(|core| all.is_set(*core));
                for (pid, core) in pids.into_iter().zip(cores.cycle()) {
                    threads.extend(
                        (0..RIVALS_FOR_THE_CORE).map(|_| spawn(move |healed| crowd(pid, core, all, healed))),
                    );
                }
            }
            Fault::Cut(pairs) => self.set_cut(number, pairs, true).await?,
        }
        let done_us = now_us();
        self.progress.say(&format!("  {fault}"));
        Ok(Injected { asked_us, done_us, fault, number, threads })
    }

    /// Returns at once, or when a killed node has been started, which need not mean that it serves.
    pub async fn heal(&self, Injected { fault, number, threads, .. }: Injected) -> Result<()> {
        match &fault {
            Fault::Kill(name) | Fault::Wipe(name) => {
                self.restart(name, matches!(fault, Fault::Wipe(_))).await?
            }
            Fault::Pause(name) => kill_process(pid(&self.cluster.node(name)?)?, Signal::CONT)?,
            Fault::Cut(pairs) => self.set_cut(number, pairs, false).await?,
            Fault::Slow(_) | Fault::Starve(_) => {
                let handles: Vec<_> = threads.into_iter().map(|(_healed, handle)| handle).collect();
                while !handles.iter().all(JoinHandle::is_finished) {
                    clock::sleep(0.005).await;
                }
            }
        }
        self.record().faults[number].during_us.end = now_us();
        Ok(())
    }

    /// Injects faults together, in this order.
    pub async fn inject_all(&self, faults: impl IntoIterator<Item = Fault>) -> Result<Vec<Injected>> {
        futures::future::try_join_all(faults.into_iter().map(|fault| self.inject(fault))).await
    }

    pub async fn heal_all(&self, faults: Vec<Injected>) -> Result<()> {
        futures::future::try_join_all(faults.into_iter().map(|fault| self.heal(fault))).await.map(drop)
    }

    async fn restart(&self, name: &str, wiped: bool) -> Result<()> {
        let node = self.cluster.node(name)?;
        // SIGKILL takes a moment, and a node that is still dying counts as running.
        self.cluster.lanternfish_on(&node, &format!("node stop {name}")).await?;
        if wiped {
            tokio::fs::remove_dir_all(node.data_dir.as_ref().context("its disk is elsewhere")?).await?;
        }
        self.cluster.lanternfish_on(&node, &format!("node start {name}")).await
    }

    async fn set_cut(&self, number: usize, pairs: &[(String, String)], is_cut: bool) -> Result<()> {
        let network = self.cluster.network().context("this cluster's links can't be cut")?;
        network.set_cut(number, pairs, is_cut).await
    }
}

fn pid(node: &Node) -> Result<Pid> {
    node.pid.and_then(Pid::from_raw).with_context(|| format!("{} is not on this machine", node.name))
}

fn spawn(work: impl FnOnce(mpsc::Receiver<()>) + Send + 'static) -> (mpsc::Sender<()>, JoinHandle<()>) {
    let (sender, healed) = mpsc::channel();
    (sender, thread::spawn(|| work(healed)))
}

fn stutter(pid: Pid, healed: mpsc::Receiver<()>) {
    while kill_process(pid, Signal::STOP).is_ok() {
        thread::sleep(STALL);
        if kill_process(pid, Signal::CONT).is_err()
            || healed.recv_timeout(BREATH) != Err(RecvTimeoutError::Timeout)
        {
            return;
        }
    }
}

fn crowd(pid: Pid, core: usize, all: CpuSet, healed: mpsc::Receiver<()>) {
    let mut one = CpuSet::new();
    one.set(core);
    if sched_setaffinity(None, &one).and_then(|()| sched_setaffinity(Some(pid), &one)).is_ok() {
        while healed.try_recv() == Err(TryRecvError::Empty) {}
        sched_setaffinity(Some(pid), &all).ok();
    }
}

impl fmt::Display for Fault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Kill(name) => write!(f, "kill {name}"),
            Self::Wipe(name) => write!(f, "kill and wipe {name}"),
            Self::Pause(name) => write!(f, "pause {name}"),
            Self::Slow(name) => write!(f, "slow {name} down"),
            Self::Starve(names) => write!(f, "starve {} of CPU", names.join(" and ")),
            Self::Cut(pairs) => {
                let (first, last) = (pairs.first(), pairs.last());
                let ends: Vec<_> =
                    first.into_iter().chain(last).map(|(from, to)| format!("{from} → {to}")).collect();
                write!(f, "cut {} links: {}", pairs.len(), ends.join(", …, "))
            }
        }
    }
}
