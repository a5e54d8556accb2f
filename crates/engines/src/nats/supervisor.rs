//! Runs beside a NATS server, makes its streams, and sees it through a full or damaged disk with no operator.
//!
//! After one failed write a stream refuses everything until it is opened again, even the deletions that
//! would make room. So the supervisor turns new data away while there is still room to drain the old, and
//! if a write fails all the same, has the server close and reopen its streams.
//!
//! It does the same when its [`scrub`] finds damage. Streams are only ever opened on files that have just been
//! [mended](blocks::mend), and with no client connected, so that all clients find out afresh what the server holds.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use jetstream::config::{Admits, server_config};
use jetstream::servers::Servers;
use model::NodeConfig;
use rustix::fs::{FallocateFlags, fallocate, statvfs};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tokio::task::{JoinHandle, spawn_blocking};
use tokio::time::{Instant, sleep};
use wire::report_failure;

use super::{blocks, garbage, scrub};

const LOOK_EVERY: Duration = Duration::from_millis(200);
const RELOAD_POLL_INTERVAL: Duration = Duration::from_millis(20);
const REOPEN_EVERY: Duration = Duration::from_secs(3);
/// A disk counts as full with less than this free, or less than a sixteenth of a small one.
const RESERVE_BYTES: u64 = 128 << 20;

pub struct Supervisor {
    config: NodeConfig,
    admits: Admits,
}

impl Supervisor {
    pub fn new(config: NodeConfig) -> Self {
        Self { config, admits: Admits::All }
    }

    /// Mends the disk, writes the configuration that the server starts with, and says where.
    pub fn first_config(mut self) -> Result<PathBuf> {
        self.weigh_disk()?;
        blocks::mend(&self.config.data_dir)?;
        self.configure(Admits::All)?;
        Ok(self.config_file())
    }

    fn config_file(&self) -> PathBuf {
        self.config.credentials_dir.join("nats.conf")
    }

    pub async fn watch(mut self, server: Pid) {
        let mut own = self.config.clone();
        own.topology.nodes = vec![own.node.clone()];
        let connection = Servers::connect(&own).expect("it is given one server")[0].clone();
        tokio::spawn(garbage::collect_when_idle(self.config.node.metrics, connection.clone()));
        loop {
            let scrub = tokio::spawn(scrub::until_damaged(self.config.data_dir.clone(), connection.clone()));
            let making_streams = tokio::spawn(connection.clone().make_streams());
            self.until_failure(server, &scrub).await;
            making_streams.abort();
            scrub.abort();
            match scrub.await {
                Ok(damage) => self.report("scrub_disk", &anyhow!("{damage}; reopening the streams")),
                Err(_aborted) => tracing::warn!("a write has failed; reopening the streams"),
            }
            while let Err(error) = self.reopen(server).await {
                self.report("watch_disk", &error);
                sleep(REOPEN_EVERY).await;
            }
        }
    }

    /// Returns when a write has failed or the scrub has found damage. Meanwhile it turns new data away whenever the disk
    /// is full.
    async fn until_failure(&mut self, server: Pid, scrub: &JoinHandle<String>) {
        let opened = Instant::now();
        loop {
            sleep(LOOK_EVERY).await;
            // Until it answers it may not be listening for signals, and ours would kill it.
            let Some(health) = self.ask("healthz").await else { continue };
            if let Err(error) = self.adjust(server).await {
                self.report("watch_disk", &error);
            }
            // The server gives this error no code.
            let has_failed = health.to_string().contains("write error") || scrub.is_finished();
            if has_failed && opened.elapsed() > REOPEN_EVERY {
                return;
            }
        }
    }

    async fn adjust(&mut self, server: Pid) -> Result<()> {
        let admits = self.weigh_disk()?;
        metrics::gauge!("lanternfish_nats_disk_full").set(u8::from(admits != Admits::All));
        if admits == self.admits {
            return Ok(());
        }
        match admits {
            Admits::All => tracing::info!("the disk has room"),
            _ => tracing::error!("the disk is full: this store takes no new events"),
        }
        self.reload(server, admits).await
    }

    async fn reopen(&mut self, server: Pid) -> Result<()> {
        self.reload(server, Admits::Nothing).await?;
        ensure!(self.is_closed().await?, "the server did not close its streams");
        // It may free the ballast, which opening a stream can need.
        self.weigh_disk()?;
        let data_dir = self.config.data_dir.clone();
        spawn_blocking(move || blocks::mend(&data_dir)).await??;
        // A client that came before its stream was open would create it a second time.
        self.reload(server, Admits::Nobody).await?;
        ensure!(!self.is_closed().await?, "the server did not open its streams");
        self.adjust(server).await
    }

    /// Returns once the server has applied the change, however long it takes to close or open its streams.
    async fn reload(&mut self, server: Pid, admits: Admits) -> Result<()> {
        if admits == self.admits {
            return Ok(());
        }
        let old = self.config_digest().await;
        self.configure(admits)?;
        kill_process(server, Signal::HUP)?;
        let mut signalled = Instant::now();
        while self.config_digest().await == old {
            sleep(RELOAD_POLL_INTERVAL).await;
            if signalled.elapsed() > REOPEN_EVERY {
                self.report("watch_disk", &anyhow!("the server has yet to reload its configuration"));
                kill_process(server, Signal::HUP)?;
                signalled = Instant::now();
            }
        }
        Ok(())
    }

    /// It changes when a reload is complete.
    async fn config_digest(&self) -> String {
        loop {
            let figures = self.ask("varz").await.unwrap_or_default();
            match figures["config_digest"].as_str() {
                Some(digest) => return digest.to_owned(),
                None => sleep(LOOK_EVERY).await,
            }
        }
    }

    async fn is_closed(&self) -> Result<bool> {
        Ok(self.ask("jsz").await.context("the server does not answer")?["disabled"] == true)
    }

    fn report(&self, task: &'static str, error: &anyhow::Error) {
        report_failure(task, &self.config.node.name, error);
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

    /// One of the server's monitoring pages.
    async fn ask(&self, page: &str) -> Option<Value> {
        let text = health::page(self.config.node.metrics, page, Duration::from_secs(2)).await.ok()?;
        serde_json::from_str(&text).ok()
    }
}
