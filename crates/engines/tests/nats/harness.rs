use std::fs;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use jetstream::servers::{self, Servers};
use model::{Node, NodeConfig, Role, Settings, Topology};

pub struct Stores {
    pub settings: Settings,
    dir: tempfile::TempDir,
    topology: Topology,
    running: [Option<Child>; 3],
}

impl Stores {
    pub fn start() -> Self {
        // A loopback address of its own, so that a stopped server's port stays free.
        let ip = Ipv4Addr::new(127, rand::random_range(1..255), rand::random(), rand::random_range(1..255));
        let nodes = (0..3).map(|index| node(Role::Nats, index, ip)).collect();
        let mut stores = Self {
            settings: Settings::default(),
            dir: tempfile::tempdir().unwrap(),
            topology: Topology { region: "local-1".into(), partitions: 1, nodes },
            running: [None, None, None],
        };
        (0..3).for_each(|index| stores.restart(index));
        stores
    }

    pub fn client(&self, role: Role) -> NodeConfig {
        self.config(node(role, 0, Ipv4Addr::LOCALHOST))
    }

    pub fn restart(&mut self, index: usize) {
        self.kill(index);
        fs::create_dir_all(self.disk(index)).unwrap();
        let config = self.config(self.topology.nodes[index].clone());
        let file = engines::nats::Supervisor::new(config.clone()).first_config().unwrap();
        servers::spawn(Servers::connect(&config).unwrap()[index].clone().make_streams());
        let program = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../target/release/nats-server");
        let child = Command::new(program).arg("-c").arg(file).stderr(Stdio::null()).spawn();
        self.running[index] = Some(child.expect("nats-server is missing: run `make build`"));
    }

    pub fn kill(&mut self, index: usize) {
        if let Some(mut child) = self.running[index].take() {
            child.kill().unwrap();
            child.wait().unwrap();
        }
    }

    pub fn disk(&self, index: usize) -> PathBuf {
        self.dir.path().join(format!("nats-{index}"))
    }

    fn config(&self, node: Node) -> NodeConfig {
        let credentials_dir = self.dir.path().join(format!("{}.credentials", node.name));
        if !credentials_dir.exists() {
            let authority = wire::Authority::open(&self.dir.path().join("authority")).unwrap();
            authority.issue(&node, &credentials_dir).unwrap();
            catalog::create_seal_key(&credentials_dir).unwrap();
        }
        NodeConfig {
            data_dir: self.dir.path().join(&node.name),
            credentials_dir,
            node,
            topology: self.topology.clone(),
            settings: self.settings.clone(),
        }
    }
}

impl Drop for Stores {
    fn drop(&mut self) {
        (0..3).for_each(|index| self.kill(index));
    }
}

fn node(role: Role, index: u16, ip: Ipv4Addr) -> Node {
    Node {
        name: format!("{role}-{index}"),
        role,
        machine: "local".into(),
        address: SocketAddr::from((ip, 4222 + index)),
        zone: None,
        peer_address: None,
        metrics: SocketAddr::from((ip, 8222 + index)),
        hosts: Vec::new(),
    }
}

pub async fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let poll = async {
        loop {
            match attempt().await {
                Some(value) => return value,
                None => tokio::time::sleep(Duration::from_millis(20)).await,
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll).await.unwrap_or_else(|_| panic!("never: {what}"))
}
