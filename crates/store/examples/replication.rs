//! Compares two ways to keep events on three NATS servers: JetStream's own replication, and independent
//! servers that a client writes to in parallel. `cargo run --release -p store --example replication`

use anyhow::Result;
use async_nats::Client;
use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use serde_json::{Value, json};
use std::{
    path::Path,
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};
use tokio::time::{sleep, timeout};

#[derive(Clone, Copy, Debug, PartialEq)]
enum Design {
    Raft,
    Independent,
}

#[tokio::main]
async fn main() -> Result<()> {
    for design in [Design::Raft, Design::Independent] {
        for (writers, events_per_message) in [(1, 1), (256, 1), (4, 64)] {
            let cluster = Cluster::start(design).await?;
            let waits = cluster.load(writers, events_per_message, 4).await?;
            println!(
                "{design:?}: {writers} writers, {events_per_message} events a message: {} events/s, p50 {:.1?}, p99 {:.1?}",
                waits.len() * events_per_message / 4,
                waits[waits.len() / 2],
                waits[waits.len() * 99 / 100],
            );
        }
        let mut cluster = Cluster::start(design).await?;
        let victim = cluster.leader().await?;
        let mut victim = cluster.servers[victim].take().unwrap();
        let kill = async {
            sleep(Duration::from_secs(1)).await;
            victim.kill().and_then(|()| victim.wait())
        };
        let (waits, _) = tokio::join!(cluster.load(4, 64, 3), kill);
        println!("{design:?}: longest wait with a server killed: {:.1?}", waits?.last().unwrap());
        drop(cluster);
        println!("{design:?}: of 10 confirmed events, left after an old disk: {}", old_disk(design).await?);
    }
    Ok(())
}

/// Ten events go to A and B while C is down. B returns with an earlier disk, beside C; then A returns.
async fn old_disk(design: Design) -> Result<u64> {
    let mut cluster = Cluster::start(design).await?;
    let (disk, copy) = (cluster.dir.path().join("1"), cluster.dir.path().join("copy"));
    cluster.kill(2);
    Command::new("cp").arg("-a").args([&disk, &copy]).status()?;
    let clients = cluster.clients(&[0, 1]).await?;
    for _ in 0..10 {
        cluster.write(&clients, Bytes::from_static(b"event")).await;
    }
    cluster.kill(0);
    cluster.kill(1);
    std::fs::remove_dir_all(&disk)?;
    std::fs::rename(&copy, &disk)?;
    for server in [1, 2, 0] {
        cluster.run(server)?;
        sleep(Duration::from_secs(if server == 1 { 0 } else { 12 })).await;
    }
    // Under Raft every server gives the leader's answer. Independent servers are read as a union.
    let mut most = 0;
    for client in cluster.clients(&[0, 1, 2]).await? {
        most =
            most.max(api(&client, "STREAM.INFO.E", json!({})).await?["state"]["messages"].as_u64().unwrap());
    }
    Ok(most)
}

struct Cluster {
    design: Design,
    dir: tempfile::TempDir,
    ip: String,
    servers: [Option<Child>; 3],
}

impl Cluster {
    async fn start(design: Design) -> Result<Self> {
        let ip = format!("127.9.{}.1", rand::random::<u8>());
        let mut cluster = Self { design, dir: tempfile::tempdir_in(".")?, ip, servers: [None, None, None] };
        (0..3).try_for_each(|server| cluster.run(server))?;
        let replicas = if design == Design::Raft { 3 } else { 1 };
        let stream = json!({ "name": "E", "subjects": ["e"], "num_replicas": replicas });
        for client in cluster.clients(&[0, 1, 2]).await? {
            while api(&client, "STREAM.CREATE.E", stream.clone()).await.is_err() {
                sleep(Duration::from_millis(100)).await;
            }
        }
        Ok(cluster)
    }

    fn run(&mut self, server: usize) -> Result<()> {
        let (ip, dir) = (&self.ip, self.dir.path().join(server.to_string()));
        let mut config = json!({
            "server_name": format!("s{server}"),
            "listen": format!("{ip}:420{server}"),
            "jetstream": { "store_dir": dir, "sync_interval": "always" },
        });
        if self.design == Design::Raft {
            let routes = [0, 1, 2].map(|peer| format!("nats://{ip}:620{peer}"));
            config["cluster"] =
                json!({ "name": "c", "listen": format!("{ip}:620{server}"), "routes": routes });
        }
        let file = dir.with_extension("conf");
        std::fs::write(&file, format!("{config:#}"))?;
        let program = Path::new("target/release/nats-server");
        self.servers[server] = Some(Command::new(program).arg("-c").arg(file).stderr(Stdio::null()).spawn()?);
        Ok(())
    }

    fn kill(&mut self, server: usize) {
        if let Some(mut child) = self.servers[server].take() {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }

    async fn clients(&self, servers: &[usize]) -> Result<Vec<Client>> {
        let mut clients = Vec::new();
        for server in servers {
            let options = async_nats::ConnectOptions::new().retry_on_initial_connect();
            clients.push(options.connect(format!("{}:420{server}", self.ip)).await?);
            clients[clients.len() - 1].flush().await?;
        }
        Ok(clients)
    }

    async fn leader(&self) -> Result<usize> {
        let info = api(&self.clients(&[0]).await?[0], "STREAM.INFO.E", json!({})).await?;
        Ok(info["cluster"]["leader"].as_str().unwrap_or("s0")[1..].parse()?)
    }

    /// The sorted waits of closed-loop writers of 1 KiB events.
    async fn load(&self, writers: usize, events_per_message: usize, seconds: u64) -> Result<Vec<Duration>> {
        let clients = self.clients(&[0, 1, 2]).await?;
        let end = Instant::now() + Duration::from_secs(seconds);
        let writer = async |_| {
            let mut waits = Vec::new();
            while Instant::now() < end {
                let start = Instant::now();
                self.write(&clients, vec![7; 1024 * events_per_message].into()).await;
                waits.push(start.elapsed());
            }
            waits
        };
        let mut waits = join_all((0..writers).map(writer)).await.concat();
        waits.sort();
        Ok(waits)
    }

    /// Returns once the message is confirmed.
    async fn write(&self, clients: &[Client], message: Bytes) {
        let publish = |client: &Client| {
            let (client, message) = (client.clone(), message.clone());
            tokio::spawn(async move {
                let reply = timeout(Duration::from_secs(1), client.request("e", message)).await;
                matches!(reply, Ok(Ok(reply)) if !String::from_utf8_lossy(&reply.payload).contains("error"))
            })
        };
        for turn in 0.. {
            let (through, needed) = match self.design {
                Design::Raft => (&clients[turn % clients.len()..][..1], 1),
                Design::Independent => (clients, 2),
            };
            let writes: FuturesUnordered<_> = through.iter().map(publish).collect();
            let confirmed = writes.filter(|done| std::future::ready(matches!(done, Ok(true))));
            if confirmed.take(needed).count().await == needed {
                return;
            }
            sleep(Duration::from_millis(20)).await;
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        (0..3).for_each(|server| self.kill(server));
    }
}

async fn api(client: &Client, call: &str, request: Value) -> Result<Value> {
    let reply = client.request(format!("$JS.API.{call}"), request.to_string().into()).await?;
    let reply: Value = serde_json::from_slice(&reply.payload)?;
    anyhow::ensure!(reply["error"].is_null(), "{}", reply["error"]);
    Ok(reply)
}
