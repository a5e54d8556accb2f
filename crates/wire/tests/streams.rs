//! Who gets a stream, and who doesn't.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use model::{
    LinkMessage, Node, NodeConfig, ProtocolVersion, Release, Role, Settings, Since, Topology, Until,
};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use wire::{Authority, Identity, Limits, Listener, Receiver, Sender, connect, link};

/// One node of each role.
struct Cluster {
    dir: TempDir,
    topology: Topology,
    _ports: [(Role, TcpSocket); Role::ALL.len()],
}

/// Bound but not listening, so that no other test is given this port, and yet a node can listen on it.
fn reserve_port() -> TcpSocket {
    let socket = TcpSocket::new_v4().unwrap();
    socket.set_reuseaddr(true).unwrap();
    socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
    socket
}

impl Cluster {
    fn new() -> Self {
        let ports = Role::ALL.map(|role| (role, reserve_port()));
        let nodes = ports.iter().map(|(role, port)| Node {
            name: format!("{role}-0"),
            role: *role,
            machine: "here".into(),
            address: port.local_addr().unwrap(),
            zone: None,
            peer_address: None,
            metrics: port.local_addr().unwrap(),
            hosts: Vec::new(),
        });
        let topology = Topology { region: "test-1".into(), partitions: 1, nodes: nodes.collect() };
        Self { dir: TempDir::new().unwrap(), topology, _ports: ports }
    }

    fn address(&self, role: Role) -> SocketAddr {
        self.topology.addresses(role)[0]
    }

    fn identity(&self, role: Role) -> Identity {
        self.identity_of(role, Release::current())
    }

    fn identity_of(&self, role: Role, release: &Release) -> Identity {
        let node = self.topology.with_role(role).next().unwrap().clone();
        let credentials_dir = self.dir.path().join(&node.name);
        Authority::open(self.dir.path()).unwrap().issue(&node, &credentials_dir).unwrap();
        let (data_dir, topology) = (self.dir.path().into(), self.topology.clone());
        let config = NodeConfig { node, data_dir, credentials_dir, topology, settings: Settings::default() };
        Identity::load_as(&config, release).unwrap()
    }

    /// Listens as `role` at `address`, and tells each caller its own name.
    fn serve(&self, role: Role, address: SocketAddr) {
        let mut listener = Listener::bind(&self.identity(role), address).unwrap();
        tokio::spawn(async move {
            loop {
                let (_, mut stream) = listener.accept().await;
                let name = stream.peer().name.clone();
                stream.write_all(name.as_bytes()).await.unwrap();
                stream.shutdown().await.unwrap();
            }
        });
    }
}

#[tokio::test]
async fn both_ends_learn_who_the_other_is() {
    let cluster = Cluster::new();
    let placement = cluster.address(Role::Placement);
    cluster.serve(Role::Placement, placement);

    let mut stream = connect(&cluster.identity(Role::Worker), placement).await.unwrap();

    let mut heard = String::new();
    stream.read_to_string(&mut heard).await.unwrap();
    assert_eq!((heard.as_str(), stream.peer().role), ("worker-0", Role::Placement));
    assert!(!stream.is_encrypted(), "both ends are on one machine");
}

#[tokio::test]
async fn a_worker_that_joined_later_is_reached_and_between_addresses_all_is_encrypted() {
    let cluster = Cluster::new();
    let elsewhere = SocketAddr::new([127, 0, 0, 2].into(), cluster.address(Role::Worker).port());
    cluster.serve(Role::Worker, elsewhere);

    let mut stream = connect(&cluster.identity(Role::Frontend), elsewhere).await.unwrap();

    let mut heard = String::new();
    stream.read_to_string(&mut heard).await.unwrap();
    assert_eq!(heard, "frontend-0");
    assert!(stream.is_encrypted());
}

#[tokio::test]
async fn only_front_ends_and_those_who_carry_logs_may_call_control() {
    let cluster = Cluster::new();
    let control = cluster.address(Role::Control);
    cluster.serve(Role::Control, control);

    for role in Role::ALL {
        let admitted = connect(&cluster.identity(role), control).await.is_ok();
        assert_eq!(admitted, matches!(role, Role::Frontend | Role::Worker | Role::Control), "{role}");
    }
}

#[tokio::test]
async fn a_worker_cannot_pose_as_placement() {
    let cluster = Cluster::new();
    let placement = cluster.address(Role::Placement);
    cluster.serve(Role::Worker, placement);

    let error = connect(&cluster.identity(Role::Frontend), placement).await.err().unwrap();

    assert!(error.to_string().contains("not valid for name"), "{error}");
}

#[tokio::test]
async fn a_new_worker_is_believed_at_a_former_workers_address_only_if_it_was_given_that() {
    for (former, given, is_believed) in [(2, 2, true), (2, 3, false), (1, 1, false)] {
        let mut cluster = Cluster::new();
        let port = cluster.address(Role::Worker).port();
        let mut list_worker = |name: &str, machine: u8| {
            let worker = cluster.topology.nodes.iter_mut().find(|node| node.role == Role::Worker).unwrap();
            (worker.name, worker.address) = (name.into(), ([127, 0, 0, machine], port).into());
            (cluster.identity(Role::Frontend), cluster.address(Role::Worker))
        };
        let (caller, address) = list_worker("worker-0", former);
        list_worker("worker-1", given);
        cluster.serve(Role::Worker, address);

        assert_eq!(connect(&caller, address).await.is_ok(), is_believed, "{former} and {given}");
    }
}

#[tokio::test]
async fn another_clusters_node_is_turned_away() {
    let ours = Cluster::new();
    let theirs = Cluster { topology: ours.topology.clone(), ..Cluster::new() };
    let placement = ours.address(Role::Placement);
    ours.serve(Role::Placement, placement);

    assert!(connect(&theirs.identity(Role::Worker), placement).await.is_err());
}

#[tokio::test]
async fn strangers_who_say_nothing_or_nonsense_hold_nobody_up() {
    let cluster = Cluster::new();
    let placement = cluster.address(Role::Placement);
    cluster.serve(Role::Placement, placement);
    let mut strangers = Vec::new();
    for _ in 0..200 {
        strangers.push(TcpStream::connect(placement).await.unwrap());
    }
    strangers[0].write_all(b"GET / HTTP/1.1\r\n\r\n").await.unwrap();

    assert!(connect(&cluster.identity(Role::Worker), placement).await.is_ok());
}

/// A message as the release of protocol 9 declares it.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
struct OldStart {
    seat: u16,
    handler: String,
    memory_mb: u32,
}

/// The same in the release of protocol 10.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct NewStart {
    seat: u16,
    #[serde(default, with = "Since::<10>")]
    image: Option<String>,
    #[serde(default, with = "Until::<9>")]
    handler: String,
    memory_mb: u32,
}

impl LinkMessage for OldStart {}
impl LinkMessage for NewStart {}

type End<Message> = (Sender<Message>, Receiver<Message>);

async fn link_releases<Caller: LinkMessage, Callee: LinkMessage>(
    caller: u16,
    callee: u16,
) -> io::Result<(End<Caller>, End<Callee>)> {
    let (cluster, limits) =
        (Cluster::new(), Limits { max_buffered_bytes: 1 << 20, silence: Duration::from_secs(60) });
    let identity = |role, protocol| {
        cluster.identity_of(role, &Release { number: "test".into(), protocol: ProtocolVersion(protocol) })
    };
    let address = cluster.address(Role::Placement);
    let mut listener = Listener::bind(&identity(Role::Placement, callee), address)?;
    let accepted = tokio::spawn(async move { listener.accept().await.1 });
    let dialled = connect(&identity(Role::Worker, caller), address).await?;
    Ok((link(dialled, limits), link(accepted.await?, limits)))
}

#[tokio::test]
async fn adjacent_releases_understand_one_another_whichever_calls() {
    let start = NewStart { seat: 7, image: Some("shop".into()), handler: "app.run".into(), memory_mb: 512 };
    let test = async {
        let old_calls = link_releases::<OldStart, NewStart>(9, 10).await.unwrap();
        let (new, old) = link_releases::<NewStart, OldStart>(10, 9).await.unwrap();
        for ((mut old, mut new), payload_bytes) in [(old_calls, 10), ((old, new), 200_000)] {
            let payload = Bytes::from(vec![1; payload_bytes]);
            new.0.send_with_payload(&start, &payload);
            let heard = old.1.recv_with_payload().await.unwrap();
            assert_eq!(heard, (OldStart { seat: 7, handler: "app.run".into(), memory_mb: 512 }, payload));
            old.0.send(&heard.0);
            assert_eq!(new.1.recv().await.unwrap(), NewStart { image: None, ..start.clone() });
        }
        for callee in [10, 11] {
            let (new, mut other) = link_releases::<NewStart, NewStart>(10, callee).await.unwrap();
            new.0.send(&start);
            assert_eq!(new.0.version(), ProtocolVersion(10));
            assert_eq!(other.1.recv().await.unwrap(), NewStart { handler: String::new(), ..start.clone() });
        }
    };
    tokio::task::LocalSet::new().run_until(test).await;
}

#[tokio::test]
async fn releases_that_are_not_adjacent_are_told_so() {
    for (caller, callee) in [(9, 12), (12, 9)] {
        let error = link_releases::<(), ()>(caller, callee).await.err().unwrap();
        assert!(error.to_string().contains("shares no protocol version"), "{error}");
    }
}
