//! Runs beside a NATS server, and sees it through a full disk with no operator.
//!
//! After one failed write a stream refuses everything until it is opened again, even the deletions that
//! would make room. So the warden turns new data away while there is still room to drain the old, and
//! if a write fails all the same, has the server close and reopen its streams.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use model::NodeConfig;
use rustix::fs::{FallocateFlags, fallocate, statvfs};
use rustix::process::{Pid, Signal, kill_process};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout};

use super::config::{Admits, server_config};
use super::room::Publisher;

const LOOK_EVERY: Duration = Duration::from_millis(200);
const REOPEN_EVERY: Duration = Duration::from_secs(3);
/// A disk counts as full with less than this free, or less than a sixteenth of a small one.
const RESERVE_BYTES: u64 = 128 << 20;
/// Code may not use the last of a disk: this many reserves are left for events and logs.
const RESERVES_KEPT_FROM_CODE: u64 = 3;

pub struct Warden {
    config: NodeConfig,
    admits: Admits,
}

impl Warden {
    pub fn new(config: NodeConfig) -> Self {
        Self { config, admits: Admits::All }
    }

    /// Writes the configuration that the server starts with, and says where.
    pub fn first_config(mut self) -> Result<PathBuf> {
        self.weigh_disk()?;
        self.configure(Admits::All)?;
        Ok(self.config_file())
    }

    fn config_file(&self) -> PathBuf {
        self.config.credentials_dir.join("nats.conf")
    }

    pub async fn watch(mut self, server: Pid) {
        let mut reopened = Instant::now();
        let publisher = Publisher::connect(&self.config).expect("it is given one server");
        loop {
            sleep(LOOK_EVERY).await;
            // Until it answers it may not be listening for signals, and ours would kill it.
            let Some(health) = self.ask("healthz").await else { continue };
            let stuck = health.contains("write error") || self.admits == Admits::Nothing;
            let reopen = stuck && reopened.elapsed() > REOPEN_EVERY;
            if reopen {
                reopened = Instant::now();
            }
            let adjusted = self.adjust(server, reopen).await;
            if let Err(error) = adjusted.and(self.publish_room(&publisher).await) {
                super::report_failure("watch_disk", &self.config.node.name, &error);
            }
        }
    }

    async fn adjust(&mut self, server: Pid, reopen: bool) -> Result<()> {
        let admits = self.weigh_disk()?;
        metrics::gauge!("lanternfish_nats_disk_full").set(u8::from(admits != Admits::All));
        if reopen {
            tracing::warn!("a write has failed; reopening the streams");
            self.configure(Admits::Nothing)?;
            kill_process(server, Signal::HUP)?;
            self.until_closed().await?;
        } else if admits == self.admits {
            return Ok(());
        }
        match admits {
            Admits::All => tracing::info!("the disk has room"),
            _ => tracing::error!("the disk is full: this store takes no new events, code or logs"),
        }
        self.configure(admits)?;
        Ok(kill_process(server, Signal::HUP)?)
    }

    async fn publish_room(&self, publisher: &Publisher) -> Result<()> {
        let (free, reserve) = self.free_and_reserve()?;
        publisher.publish(free.saturating_sub(RESERVES_KEPT_FROM_CODE * reserve)).await
    }

    fn free_and_reserve(&self) -> Result<(u64, u64)> {
        let disk = statvfs(&self.config.data_dir)?;
        Ok((disk.f_bavail * disk.f_frsize, RESERVE_BYTES.min(disk.f_blocks * disk.f_frsize / 16)))
    }

    /// A ballast file is held while there is room and dropped when there is none, so that even a disk
    /// that filled in an instant has room for the few writes that draining takes.
    fn weigh_disk(&self) -> Result<Admits> {
        let (free, reserve) = self.free_and_reserve()?;
        let ballast = self.config.data_dir.join("ballast");
        let has_ballast = ballast.exists();
        if free < if has_ballast { reserve } else { 2 * reserve } {
            if has_ballast {
                fs::remove_file(ballast)?;
            }
            return Ok(Admits::Draining);
        }
        if !has_ballast {
            // Not every file system can, and the store works without it.
            let _ = fallocate(fs::File::create(ballast)?, FallocateFlags::empty(), 0, reserve / 8);
        }
        Ok(Admits::All)
    }

    fn configure(&mut self, admits: Admits) -> Result<()> {
        let (file, draft) = (self.config_file(), self.config_file().with_extension("new"));
        let written =
            fs::write(&draft, server_config(&self.config, admits)).and_then(|()| fs::rename(draft, &file));
        self.admits = written.map(|()| admits).with_context(|| format!("writing {}", file.display()))?;
        Ok(())
    }

    async fn until_closed(&self) -> Result<()> {
        for _ in 0..50 {
            if self.ask("jsz").await.is_some_and(|state| state.contains(r#""disabled": true"#)) {
                return Ok(());
            }
            sleep(LOOK_EVERY).await;
        }
        bail!("the server did not close its streams")
    }

    /// One of the server's monitoring pages.
    async fn ask(&self, page: &str) -> Option<String> {
        let ask = async {
            let mut stream = TcpStream::connect(self.config.node.metrics).await?;
            stream.write_all(format!("GET /{page} HTTP/1.0\r\n\r\n").as_bytes()).await?;
            let mut answer = String::new();
            stream.read_to_string(&mut answer).await.map(|_| answer)
        };
        timeout(Duration::from_secs(2), ask).await.ok()?.ok()
    }
}
