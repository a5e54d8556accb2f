//! Other servers, to compare the warm path with. None checks a signature or isolates anything.

use std::net::TcpListener;
use std::path::PathBuf;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::load::Load;
use crate::{clock, cpu};

const ANSWER: &str =
    "a fixed answer of about one hundred bytes, which is as much as the echo function is asked to return";

/// Clients talk to the first server.
pub struct Peer(Vec<Server>);

struct Server {
    address: String,
    pid: i32,
    _process: Child,
    _dir: TempDir,
}

impl Peer {
    /// The floor for one hop: nginx proxying to nginx, each with this many worker processes.
    pub async fn nginx(workers: usize) -> Result<Self> {
        let origin = nginx(workers, "", &format!("return 200 '{ANSWER}';")).await?;
        let address = &origin.address;
        let upstream =
            format!("upstream origin {{ server {address}; keepalive 512; keepalive_requests 100000000; }}");
        let pass = "proxy_pass http://origin; proxy_http_version 1.1; proxy_set_header Connection '';";
        Ok(Self(vec![nginx(workers, &upstream, pass).await?, origin]))
    }

    /// Cloudflare's runtime, in one process. `None` if it is not installed.
    pub async fn workerd() -> Result<Option<Self>> {
        let Some(program) = find("workerd") else { return Ok(None) };
        let script = format!(
            "export default {{ async fetch(request) {{ await request.json(); return new Response('{ANSWER}'); }} }}"
        );
        let config = r#"using Workerd = import "/workerd/workerd.capnp";
            const config :Workerd.Config = (
                services = [(name = "echo", worker = (
                    modules = [(name = "echo", esModule = embed "echo.js")], compatibilityDate = "2024-01-01"))],
                sockets = [(name = "http", address = "127.0.0.1:PORT", http = (), service = "echo")]);"#;
        let files = [("echo.js", &*script), ("config.capnp", config)];
        Ok(Some(Self(vec![Server::start(program, "serve config.capnp", &files).await?])))
    }

    /// Google's, for Python. `None` if it is not installed.
    pub async fn functions_framework() -> Result<Option<Self>> {
        let Some(program) = find("functions-framework") else { return Ok(None) };
        let source = format!("def echo(request):\n    request.get_json(force=True)\n    return '{ANSWER}'\n");
        let arguments = "--target echo --host 127.0.0.1 --port PORT";
        Ok(Some(Self(vec![Server::start(program, arguments, &[("main.py", &source)]).await?])))
    }

    /// The same requests, sent here.
    pub fn aim(&self, load: Load) -> Load {
        Load { peer: Some((self.0[0].address.clone(), ANSWER.into())), ..load }
    }

    pub fn cpu_us(&self) -> f64 {
        cpu::of_trees_us(&self.0.iter().map(|server| server.pid).collect::<Vec<_>>())
    }
}

async fn nginx(workers: usize, upstream: &str, action: &str) -> Result<Server> {
    let program = find("nginx").context("nginx is missing; Debian's package is `nginx`")?;
    let temporary =
        ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(|kind| format!("{kind}_temp_path .;"));
    let config = format!(
        "daemon off; pid pid; error_log stderr emerg; worker_processes {workers};
         events {{ worker_connections 4096; }}
         http {{
             access_log off; keepalive_requests 100000000; {} {upstream}
             server {{ listen 127.0.0.1:PORT reuseport; location / {{ {action} }} }}
         }}",
        temporary.concat()
    );
    Server::start(program, "-e stderr -c nginx.conf -p .", &[("nginx.conf", &config)]).await
}

fn find(program: &str) -> Option<PathBuf> {
    let path = format!("{}:/usr/sbin", std::env::var("PATH").unwrap_or_default());
    std::env::split_paths(&path).map(|folder| folder.join(program)).find(|file| file.exists())
}

impl Server {
    /// Runs in a new folder that holds `files`. In them and in `arguments`, `PORT` stands for a free port.
    async fn start(program: PathBuf, arguments: &str, files: &[(&str, &str)]) -> Result<Self> {
        let address = TcpListener::bind("127.0.0.1:0")?.local_addr()?;
        let with_port = |text: &str| text.replace("PORT", &address.port().to_string());
        let dir = tempfile::tempdir()?;
        for (name, text) in files {
            std::fs::write(dir.path().join(name), with_port(text))?;
        }
        let mut command = Command::new(&program);
        command.args(with_port(arguments).split(' ')).current_dir(&dir).stdin(Stdio::null());
        let mut process = command.spawn().with_context(|| format!("starting {}", program.display()))?;
        while tokio::net::TcpStream::connect(address).await.is_err() {
            ensure!(process.try_wait()?.is_none(), "{} did not start", program.display());
            clock::sleep(0.02).await;
        }
        let pid = process.id().context("the server ended")? as i32;
        Ok(Self { address: address.to_string(), pid, _process: process, _dir: dir })
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        // Unlike SIGKILL, this lets it stop its workers.
        Pid::from_raw(self.pid).map(|pid| kill_process(pid, Signal::TERM));
    }
}
