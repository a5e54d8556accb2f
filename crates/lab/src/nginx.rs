//! The floor to compare the warm path with: nginx proxying to nginx, which gives a fixed answer.

use std::{net::TcpListener, process::Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::{clock, cpu, load::Load};

const ANSWER: &str =
    "a fixed answer of about one hundred bytes, which is as much as the echo function is asked to return";

pub struct Nginx {
    address: String,
    servers: [Server; 2],
}

struct Server {
    pid: i32,
    _process: Child,
    _dir: TempDir,
}

impl Nginx {
    /// Each of the two gets this many worker processes.
    pub async fn start(workers: usize) -> Result<Self> {
        let (origin, origin_address) = Server::start(workers, "", &format!("return 200 '{ANSWER}';")).await?;
        let upstream = format!(
            "upstream origin {{ server {origin_address}; keepalive 512; keepalive_requests 100000000; }}"
        );
        let pass = "proxy_pass http://origin; proxy_http_version 1.1; proxy_set_header Connection '';";
        let (proxy, address) = Server::start(workers, &upstream, pass).await?;
        Ok(Self { address, servers: [origin, proxy] })
    }

    /// The same requests, sent here.
    pub fn aim(&self, load: Load) -> Load {
        Load { peer: Some((self.address.clone(), ANSWER.into())), ..load }
    }

    pub fn cpu_us(&self) -> f64 {
        cpu::of_trees_us(&self.servers.each_ref().map(|server| server.pid))
    }
}

impl Server {
    async fn start(workers: usize, upstream: &str, action: &str) -> Result<(Self, String)> {
        let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?.to_string();
        let temporary =
            ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(|kind| format!("{kind}_temp_path .;"));
        let config = format!(
            "daemon off; pid pid; error_log stderr emerg; worker_processes {workers};
             events {{ worker_connections 4096; }}
             http {{
                 access_log off; keepalive_requests 100000000; {} {upstream}
                 server {{ listen {address} reuseport; location / {{ {action} }} }}
             }}",
            temporary.concat()
        );
        let dir = tempfile::tempdir()?;
        std::fs::write(dir.path().join("nginx.conf"), config)?;
        let path = format!("{}:/usr/sbin", std::env::var("PATH").unwrap_or_default());
        let mut command = Command::new("nginx");
        command
            .env("PATH", path)
            .args(["-e", "stderr", "-c", "nginx.conf", "-p"])
            .arg(dir.path())
            .stdin(Stdio::null());
        let mut process = command.spawn().context("starting nginx (Debian's package `nginx`)")?;
        while tokio::net::TcpStream::connect(&address).await.is_err() {
            ensure!(process.try_wait()?.is_none(), "nginx did not start");
            clock::sleep(0.02).await;
        }
        Ok((Self { pid: process.id().context("nginx ended")? as i32, _process: process, _dir: dir }, address))
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        // Unlike SIGKILL, this lets it stop its workers.
        Pid::from_raw(self.pid).map(|pid| kill_process(pid, Signal::TERM));
    }
}
