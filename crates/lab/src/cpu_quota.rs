//! Taking CPU from a node, or from a worker and its sandboxes, with a cgroup beneath the lab's own.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tokio::process::Command;

use crate::cluster::{Node, run};
use crate::session::Lab;

const HIERARCHY: &str = "/sys/fs/cgroup/cpu";
/// With the default period of 100 ms the worker would seem to pause now and then, rather than to be slow.
const PERIOD_US: f64 = 10_000.0;

/// A cgroup with a CPU quota. It is removed when dropped, which must be after the cluster has stopped.
pub struct CpuQuota(PathBuf);

/// Limits one process until it is dropped.
pub struct ProcessQuota {
    quota: CpuQuota,
    pid: i32,
}

impl Lab {
    /// Restarts a worker so that it and its sandboxes together get at most this many cores.
    pub async fn limit_cpu(&self, worker: &Node, cores: f64) -> Result<()> {
        ensure!(
            self.cluster.own.is_some(),
            "the lab limits a worker's CPU only in a cluster that it started"
        );
        let quota = CpuQuota::create(&worker.name, cores)
            .context("limiting a worker's CPU needs root, and the cpu controller of cgroup v1")?;
        let members = quota.0.join("cgroup.procs");
        self.cpu_quotas.borrow_mut().push(quota);

        // A worker puts its sandboxes beneath the cgroup in which it was started.
        self.cluster.lanternfish_on(worker, &format!("node stop {}", worker.name)).await?;
        let mut start = Command::new("sh");
        start.args(["-c", r#"echo $$ > "$0" && exec "$@""#]).arg(members).arg(self.cluster.program()?);
        run(start.args(["node", "start", &worker.name, "--dir"]).arg(&worker.dir)).await?;
        self.cluster.until_serving().await
    }

    /// Gives a running node at most this many cores, without its children.
    pub fn limit_process(&self, node: &Node, cores: f64) -> Result<ProcessQuota> {
        let pid = node.pid.filter(|_| self.cluster.own.is_some());
        let pid = pid.context("the lab limits a node's CPU only in a cluster that it started")?;
        let quota = CpuQuota::create(&node.name, cores)
            .context("limiting a node's CPU needs root, and the cpu controller of cgroup v1")?;
        fs::write(quota.0.join("cgroup.procs"), pid.to_string())?;
        Ok(ProcessQuota { quota, pid })
    }

    /// For how many seconds the limited workers have been held back, summed over them.
    pub fn throttled_s(&self) -> f64 {
        let periods = |quota: &CpuQuota| {
            let stat = fs::read_to_string(quota.0.join("cpu.stat")).ok()?;
            stat.lines().find_map(|line| line.strip_prefix("nr_throttled ")?.parse::<f64>().ok())
        };
        self.cpu_quotas.borrow().iter().filter_map(periods).sum::<f64>() * PERIOD_US / 1e6
    }
}

impl CpuQuota {
    fn create(name: &str, cores: f64) -> Result<Self> {
        let memberships = fs::read_to_string("/proc/self/cgroup")?;
        let ours = memberships.lines().find_map(|line| {
            let (controllers, path) = line.split_once(':')?.1.split_once(":/")?;
            controllers.split(',').any(|controller| controller == "cpu").then_some(path)
        });
        let ours = Path::new(HIERARCHY).join(ours.context("this process is in no such cgroup")?);
        let dir = ours.join(format!("lanternfish-lab-{}-{name}", std::process::id()));
        fs::create_dir(&dir)?;
        let quota = Self(dir);
        fs::write(quota.0.join("cpu.cfs_period_us"), PERIOD_US.to_string())?;
        fs::write(quota.0.join("cpu.cfs_quota_us"), (cores * PERIOD_US).round().to_string())?;
        Ok(quota)
    }
}

impl Drop for ProcessQuota {
    fn drop(&mut self) {
        // This fails only if the process has ended, and then the cgroup is empty anyway.
        _ = fs::write(self.quota.0.with_file_name("cgroup.procs"), self.pid.to_string());
    }
}

impl Drop for CpuQuota {
    fn drop(&mut self) {
        // The worker's last processes may still be exiting.
        for _ in 0..100 {
            if fs::remove_dir(&self.0).is_ok() {
                return;
            }
            std::thread::sleep(std::time::Duration::from_millis(50));
        }
        eprintln!("The cgroup {} could not be removed", self.0.display());
    }
}
