//! Giving a worker cores of its own, and taking them away in slices as a hypervisor does.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::process::Command;

use crate::cluster::{Node, run};
use crate::load::take_real_time_priority;
use crate::session::Lab;

/// A thief has a core for about this long at a time.
const SLICE: Duration = Duration::from_millis(10);

/// Takes half of some cores until it is dropped, whatever else wants them.
pub struct Thieves(Arc<AtomicBool>);

/// Returns this part of the lab's cores. The calling thread, and all that it starts from now on, keeps to the others.
pub fn set_aside(part: f64) -> Result<Vec<usize>> {
    let allowed = sched_getaffinity(None)?;
    let mut rest: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
    let count = ((rest.len() as f64 * part).round() as usize).max(2);
    ensure!(count < rest.len(), "{count} cores for the worker would leave none for the other nodes");
    let cores = rest.split_off(rest.len() - count);
    keep_to(&rest)?;
    Ok(cores)
}

impl Lab {
    /// Restarts a worker on these cores.
    pub async fn pin(&self, worker: &Node, cores: &[usize]) -> Result<()> {
        ensure!(
            self.cluster.own.is_some(),
            "the lab chooses a worker's cores only in a cluster that it started"
        );
        let list: Vec<_> = cores.iter().map(usize::to_string).collect();
        self.cluster.lanternfish_on(worker, &format!("node stop {}", worker.name)).await?;
        let mut start = Command::new("taskset");
        start.args(["--cpu-list", &list.join(",")]).arg(self.cluster.program()?);
        run(start.args(["node", "start", &worker.name, "--dir"]).arg(&worker.dir)).await?;
        self.cluster.until_serving().await
    }
}

impl Thieves {
    pub fn on(cores: &[usize]) -> Result<Self> {
        let thieves = Self(Arc::default());
        for &core in cores {
            let (has_ended, (tell, is_ready)) = (thieves.0.clone(), std::sync::mpsc::channel());
            thread::spawn(move || {
                _ = tell.send(take_real_time_priority() && keep_to(&[core]).is_ok());
                while !has_ended.load(Relaxed) {
                    let (began, slice) = (Instant::now(), SLICE.mul_f64(rand::random_range(0.5..1.5)));
                    while began.elapsed() < slice {}
                    thread::sleep(slice);
                }
            });
            ensure!(is_ready.recv()?, "taking a worker's cores needs root");
        }
        Ok(thieves)
    }
}

impl Drop for Thieves {
    fn drop(&mut self) {
        self.0.store(true, Relaxed);
    }
}

fn keep_to(cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    Ok(sched_setaffinity(None, &set)?)
}
