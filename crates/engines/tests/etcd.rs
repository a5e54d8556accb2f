//! The mirror and the writes, against three real etcd members. `make build` provides the program.

use std::ffi::OsString;
use std::io::{BufRead, BufReader};
use std::net::{SocketAddr, TcpListener};
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::time::{Duration, Instant};

use catalog::layout::Key;
use catalog::{Change, Etcd, Mirror};
use engines::gate;
use etcd_client::{AlarmAction, AlarmType, Certificate, ConnectOptions, Identity, TlsOptions};
use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use model::*;
use rustix::process::{Pid, Signal, kill_process};

#[tokio::test]
async fn a_mirror_holds_what_was_committed_and_a_stale_change_loses() {
    let (cluster, etcd, mirror) = Cluster::start().await;
    let empty = new_tenant(&etcd, 1).await;
    let seen = mirror.catch_up().await.unwrap().revision;
    let full = with_functions(&empty, &["a", "a-b", "ab"]);

    let committed = etcd.commit(Change::account(seen, &empty, &full)).await.unwrap().unwrap();
    let stale = etcd.commit(Change::account(seen, &empty, &with_functions(&empty, &["c"]))).await;
    assert_eq!(stale.unwrap(), None);
    assert_eq!(*mirror.catch_up().await.unwrap().accounts[&TenantId(1)], full);

    let mut fewer = full.clone();
    fewer.functions.remove("a");
    etcd.commit(Change::account(committed, &full, &fewer)).await.unwrap().unwrap();
    let watched = mirror.catch_up().await.unwrap();
    assert_eq!(*watched.accounts[&TenantId(1)], fewer);
    assert_eq!(Mirror::start(&cluster.config).await.unwrap().catalog(), watched);

    let namesake = Tenant { id: TenantId(2), ..empty.tenant };
    assert_eq!(etcd.commit(Change::new_tenant(&namesake)).await.unwrap(), None);
}

#[tokio::test]
async fn a_new_cluster_starts_after_a_first_start_that_left_no_log() {
    let (_cluster, etcd, _) = Cluster::start_after(3, async |members| {
        // Each gets past its gate, and is stopped before etcd starts.
        for member in members {
            let keep_returning = async |other| loop {
                pass_gate(other).await;
            };
            let others = members.iter().filter(|other| other.node.name != member.node.name);
            tokio::select! {
                _ = pass_gate(member) => {}
                _ = join_all(others.map(keep_returning)) => {}
            }
        }
        let database = members[1].data_dir.join("member/snap/db");
        std::fs::create_dir_all(database.parent().unwrap()).unwrap();
        std::fs::write(database, [0; 4096]).unwrap();
    })
    .await;

    new_tenant(&etcd, 1).await;
}

/// etcd-0 may lead a term in which it has written nothing, by the votes of etcd-4 and of a disk that has forgotten.
#[tokio::test]
async fn three_of_five_that_have_not_voted_do_not_start_without_one_that_has() {
    let mut configs = Vec::new();
    let (mut cluster, etcd, _) = Cluster::start_after(5, async |members| configs = members.to_vec()).await;
    new_tenant(&etcd, 1).await;
    let committed = async |member: &NodeConfig| {
        let page = health::page(member.node.metrics, "metrics", Duration::from_secs(5)).await.ok()?;
        page.lines().find(|line| line.starts_with("etcd_server_proposals_committed_total")).map(String::from)
    };
    while !join_all(configs.iter().map(committed)).await.is_sorted_by(|a, b| a.is_some() && a == b) {}
    (0..5).for_each(|member| cluster.signal(member, Signal::STOP));
    cluster.members.iter_mut().for_each(|member| _ = member.kill().and_then(|()| member.wait()));
    // Without pre-votes, a member that is alone spends its vote on itself.
    gate::Permit::TrustDisk.grant(&configs[4].data_dir).unwrap();
    let mut voter = Command::new(PROGRAM);
    voter.args(pass_gate(&configs[4]).await).args(["--pre-vote=false", "--log-level=info"]);
    cluster.members[4] = voter.stderr(Stdio::piped()).spawn().unwrap();
    let mut log = BufReader::new(cluster.members[4].stderr.take().unwrap()).lines();
    log.by_ref().filter(|line| line.as_ref().unwrap().contains("became candidate")).nth(2).unwrap().unwrap();
    cluster.members[4].kill().and_then(|()| cluster.members[4].wait()).unwrap();

    let pass =
        async |member: usize| gate::wait(&configs[member], PROGRAM.as_ref()).await.map(|_| member).unwrap();
    let gates: FuturesUnordered<_> = (1..5).map(pass).collect();
    let passed: Vec<_> =
        gates.take(3).take_until(tokio::time::sleep(Duration::from_secs(60))).collect().await;

    // Only two start if an entry reached the others, but not etcd-4, just as they were stopped.
    assert!(passed.contains(&4) || passed.len() == 2, "{passed:?}");
}

#[tokio::test]
async fn a_catalog_of_more_than_a_page_is_loaded_whole() {
    let (cluster, etcd, _) = Cluster::start().await;
    let empty = new_tenant(&etcd, 1).await;
    let names: Vec<_> = (0..=catalog::etcd::RECORDS_PER_PAGE).map(|number| number.to_string()).collect();
    let mut revision = etcd.revision().await.unwrap();
    for names in names.chunks(100) {
        let more = with_functions(&empty, &names.iter().map(String::as_str).collect::<Vec<_>>());
        let mut change = Change::account(revision, &empty, &empty);
        for (name, function) in &more.functions {
            let key = Key::Function(TenantId(1), name).to_string();
            change.put_record(&key, serde_json::to_vec(function).unwrap());
        }
        revision = etcd.commit(change).await.unwrap().unwrap();
    }

    let others = [100_000_000_000, 100_999_999_999, 101_000_000_000, 999_999_999_999];
    for id in others {
        new_tenant(&etcd, id).await;
    }

    let loaded = Mirror::start(&cluster.config).await.unwrap().catalog();

    assert_eq!(loaded.accounts[&TenantId(1)].functions.len(), names.len());
    assert_eq!(Vec::from_iter(loaded.accounts.keys().skip(1).map(|id| id.0)), others);
}

#[tokio::test]
async fn every_role_has_its_part_of_each_version_while_old_records_move_into_groups() {
    let (cluster, etcd, control) = Cluster::start().await;
    let mut config = cluster.config.clone();
    config.node.role = Role::Frontend;
    let (frontend, empty) = (Mirror::start(&config).await.unwrap(), new_tenant(&etcd, 1).await);
    let version = || Version {
        id: VersionId(rand::random()),
        timeout_s: rand::random_range(1..3),
        ..Version::default()
    };
    let old_versions = (1..=40).map(|number| (number, Arc::new(version()))).collect();
    let function = Function { published: old_versions, ..Function::default() };
    let mut change = Change::account(etcd.revision().await.unwrap(), &empty, &empty);
    change.put_record(
        &Key::Function(TenantId(1), "f").to_string(),
        serde_json::to_vec(&Function::default()).unwrap(),
    );
    for (number, version) in &function.published {
        change.put_record(
            &Key::Version(TenantId(1), "f", *number).to_string(),
            serde_json::to_vec(version).unwrap(),
        );
    }
    let mut revision = etcd.commit(change).await.unwrap().unwrap();
    let mut account = Account { functions: [("f".into(), function.into())].into(), ..empty.clone() };
    let timeouts = |it: &Account| {
        Vec::from_iter(
            it.functions.values().flat_map(|it| &it.published).map(|(number, it)| (*number, it.timeout_s)),
        )
    };

    for (deleted, written) in
        [(3..4, 0..0), (16..32, 41..70), (1..16, 9..10), (48..64, 35..36), (0..99, 0..0)]
    {
        let mut next = account.clone();
        let published = &mut Arc::make_mut(next.functions.get_mut("f").unwrap()).published;
        published.retain(|number, _| !deleted.contains(number));
        published.extend(written.map(|number| (number, Arc::new(version()))));
        next.functions.retain(|_, function| !function.published.is_empty());
        revision = etcd.commit(Change::account(revision, &account, &next)).await.unwrap().unwrap();
        account = next;

        for mirror in [control.clone(), Mirror::start(&cluster.config).await.unwrap()] {
            assert_eq!(*mirror.catch_up().await.unwrap().accounts[&TenantId(1)], account);
        }
        for mirror in [frontend.clone(), Mirror::start(&config).await.unwrap()] {
            let outlined = mirror.catch_up().await.unwrap().accounts[&TenantId(1)].clone();
            assert_eq!(timeouts(&outlined), timeouts(&account));
            assert!(outlined.versions().all(|it| it.id == VersionId(0)));
        }
    }
}

#[tokio::test]
async fn each_swap_is_reported_truly_while_members_pause_in_turn() {
    let (cluster, etcd, mirror) = Cluster::start().await;
    let partition = PartitionId(0);
    for epoch in 1..=6 {
        let replaces = mirror.catch_up().await.unwrap().cell(partition).revision;
        let bid = |bid| PartitionWrite {
            homes: Vec::new(),
            replaces,
            cell: PartitionRecord { epoch: Epoch(epoch), bid, ..PartitionRecord::default() },
            allowances: Vec::new(),
        };
        let (first, second) = (bid(1), bid(2));
        cluster.signal(epoch as usize % 3, Signal::STOP);

        let won = tokio::join!(etcd.swap_cell(partition, &first), etcd.swap_cell(partition, &second));

        let winner = mirror.catch_up().await.unwrap().cell(partition).cell.bid;
        assert_eq!((won.0.unwrap(), won.1.unwrap()), (winner == 1, winner == 2));
        assert_eq!(etcd.read_epoch(partition).await.unwrap(), Epoch(epoch));
        cluster.signal(epoch as usize % 3, Signal::CONT);
    }
}

#[tokio::test]
async fn a_mirror_keeps_its_snapshot_through_an_outage_and_then_goes_on() {
    let (cluster, etcd, mirror) = Cluster::start().await;
    new_tenant(&etcd, 1).await;
    let before = mirror.catch_up().await.unwrap();

    (0..3).for_each(|member| cluster.signal(member, Signal::STOP));
    assert!(mirror.catch_up().await.is_err());
    assert_eq!(mirror.catalog(), before);
    (0..3).for_each(|member| cluster.signal(member, Signal::CONT));

    new_tenant(&etcd, 2).await;
    mirror.subscribe().wait_for(|catalog| catalog.accounts.len() == 2).await.unwrap();
}

#[tokio::test]
async fn a_mirror_that_was_cut_off_during_a_compaction_loads_again() {
    let (cluster, etcd, _) = Cluster::start().await;
    let member = cluster.config.topology.nodes[0].address;
    let door = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut behind_door = cluster.config.clone();
    behind_door.topology.nodes =
        vec![Node { address: door.local_addr().unwrap(), ..behind_door.node.clone() }];
    let relay = async || loop {
        let (mut client, _) = door.accept().await.unwrap();
        let mut server = tokio::net::TcpStream::connect(member).await.unwrap();
        _ = tokio::io::copy_bidirectional(&mut client, &mut server).await;
    };
    let mirror =
        tokio::select! { mirror = Mirror::start(&behind_door) => mirror.unwrap(), _ = relay() => return };

    for id in 1..=3 {
        new_tenant(&etcd, id).await;
    }
    cluster.client().await.compact(etcd.revision().await.unwrap().0, None).await.unwrap();

    let mut catalog = mirror.subscribe();
    tokio::select! { _ = catalog.wait_for(|catalog| catalog.accounts.len() == 3) => {}, _ = relay() => {} }
}

#[tokio::test]
async fn a_change_waits_while_a_full_etcd_is_recovered() {
    let (cluster, etcd, _) = Cluster::start().await;
    let mut client = cluster.client().await;
    client.alarm(AlarmAction::Activate, AlarmType::Nospace, None).await.unwrap();
    let recovery = async {
        // Longer than a request waits for an answer.
        tokio::time::sleep(Duration::from_secs(4)).await;
        client.alarm(AlarmAction::Deactivate, AlarmType::Nospace, None).await.unwrap();
    };

    tokio::join!(new_tenant(&etcd, 1), recovery);
}

#[tokio::test]
async fn a_change_gives_up_on_an_etcd_that_stays_full() {
    let (cluster, etcd, _) = Cluster::start().await;
    cluster.client().await.alarm(AlarmAction::Activate, AlarmType::Nospace, None).await.unwrap();

    let commit = etcd.commit(Change::new_tenant(&Tenant::default()));

    assert!(tokio::time::timeout(Duration::from_secs(10), commit).await.unwrap().is_err());
}

#[tokio::test]
async fn a_change_that_has_used_up_its_time_in_line_is_saved_unless_etcd_is_full() {
    let (cluster, etcd, _) = Cluster::start().await;
    let overdue = |id: u64| {
        let mut change =
            Change::new_tenant(&Tenant { id: TenantId(id), name: id.to_string(), ..Tenant::default() });
        change.asked_at -= wire::GIVE_UP_AFTER;
        etcd.commit(change)
    };
    assert!(overdue(1).await.unwrap().is_some());

    cluster.client().await.alarm(AlarmAction::Activate, AlarmType::Nospace, None).await.unwrap();

    assert!(tokio::time::timeout(Duration::from_millis(2500), overdue(2)).await.unwrap().is_err());
}

#[tokio::test]
async fn a_compaction_right_after_a_change_leaves_no_doubt_about_it() {
    let (cluster, etcd, _) = Cluster::start().await;
    let mut client = cluster.client().await;
    let compact_all = async {
        loop {
            if let Ok(newest) = client.get("nothing", None).await {
                _ = client.compact(newest.header().unwrap().revision(), None).await;
            }
        }
    };
    let changes = join_all((0..10).map(async |lane| {
        for id in lane * 30..(lane + 1) * 30 {
            new_tenant(&etcd, id).await;
        }
    }));

    tokio::select! { _ = changes => {}, () = compact_all => {} }
}

#[tokio::test]
#[ignore = "a measurement: cargo test --release -p engines --test etcd -- --ignored --nocapture"]
async fn time_to_load_a_region_and_to_leave_a_paused_member() {
    let (cluster, etcd, mirror) = Cluster::start().await;
    // Seven keys each: the name, the tenant, two functions, their versions, and an access key.
    let fill = (0..200).map(async |lane| {
        for id in lane * 150..(lane + 1) * 150 {
            let empty = new_tenant(&etcd, id).await;
            let mut change =
                Change::account(Revision(i64::MAX - 1), &empty, &with_functions(&empty, &["a", "b"]));
            let key = AccessKey::new(Principal::Tenant(TenantId(id)), Secret("s".repeat(40)), 0);
            change.set_access_key(&id.to_string(), Some(&key));
            etcd.commit(change).await.unwrap().unwrap();
        }
    });
    join_all(fill).await;
    for member in 0..3 {
        let began = Instant::now();
        assert_eq!(Mirror::start(&cluster.config).await.unwrap().catalog().accounts.len(), 30_000 + member);
        println!("loaded 210,000 keys in {:?}", began.elapsed());

        cluster.signal(member, Signal::STOP);
        let began = Instant::now();
        let tenant = new_tenant(&etcd, 100_000 + member as u64).await.tenant.id;
        let written = began.elapsed();
        mirror.subscribe().wait_for(|catalog| catalog.accounts.contains_key(&tenant)).await.unwrap();
        println!("member {member} paused: written after {written:?}, mirrored after {:?}", began.elapsed());
        cluster.signal(member, Signal::CONT);
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// As after a cut that has healed, while TCP is still backing off.
#[tokio::test]
async fn a_client_whose_connections_have_all_gone_silent_makes_new_ones() {
    let (cluster, ..) = Cluster::start().await;
    let (silence, silenced) = tokio::sync::watch::channel(());
    let mut config = cluster.config.clone();
    for node in &mut config.topology.nodes {
        let relay = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let member = std::mem::replace(&mut node.address, relay.local_addr().unwrap());
        let silenced = silenced.clone();
        tokio::spawn(async move {
            while let Ok((mut near, _)) = relay.accept().await {
                let mut silenced = silenced.clone();
                silenced.mark_unchanged();
                tokio::spawn(async move {
                    let mut far = tokio::net::TcpStream::connect(member).await.unwrap();
                    tokio::select! {
                        _ = tokio::io::copy_bidirectional(&mut near, &mut far) => {}
                        _ = silenced.changed() => std::future::pending().await,
                    }
                });
            }
        });
    }
    let etcd = Etcd::connect(&config).await.unwrap();

    // Connections are made as they are needed, so it takes a round for each member to use them all up.
    for _ in 0..=cluster.members.len() {
        let answered = async { while etcd.revision().await.is_err() {} };
        tokio::time::timeout(Duration::from_secs(30), answered).await.expect("it never dialled again");
        silence.send(()).unwrap();
    }
}

async fn new_tenant(etcd: &Etcd, id: u64) -> Account {
    let tenant = Tenant { id: TenantId(id), name: format!("tenant-{id}"), ..Tenant::default() };
    etcd.commit(Change::new_tenant(&tenant)).await.unwrap().unwrap();
    Account { tenant, ..Account::default() }
}

fn with_functions(account: &Account, names: &[&str]) -> Account {
    let function = |name: &&str| {
        let published = [(1, Arc::default())].into();
        (name.to_string(), Arc::new(Function { name: name.to_string(), published, ..Function::default() }))
    };
    Account { functions: names.iter().map(function).collect(), ..account.clone() }
}

const PROGRAM: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../target/release/etcd");

async fn pass_gate(member: &NodeConfig) -> Vec<OsString> {
    let passed = tokio::time::timeout(Duration::from_secs(60), gate::wait(member, PROGRAM.as_ref())).await;
    passed.expect("it stayed at its gate").unwrap()
}

struct Cluster {
    config: NodeConfig,
    members: Vec<Child>,
    _folder: tempfile::TempDir,
}

impl Cluster {
    async fn start() -> (Self, Etcd, Mirror) {
        Self::start_after(3, async |_| ()).await
    }

    /// `before` gets the members once they have their permits.
    async fn start_after(size: usize, before: impl AsyncFnOnce(&[NodeConfig])) -> (Self, Etcd, Mirror) {
        let folder = tempfile::tempdir().unwrap();
        catalog::create_seal_key(folder.path()).unwrap();
        let nodes: Vec<_> = (0..size).map(node).collect();
        let authority = wire::Authority::open(folder.path()).unwrap();
        let config = NodeConfig {
            node: nodes[0].clone(),
            data_dir: folder.path().into(),
            credentials_dir: folder.path().into(),
            topology: Topology { region: "test".into(), partitions: 1, nodes },
            settings: Settings::default(),
        };
        authority.issue(&Node { role: Role::Control, ..config.node.clone() }, folder.path()).unwrap();
        let configure = |node: &Node| {
            let (data_dir, credentials_dir) =
                (folder.path().join(&node.name), folder.path().join(&node.name));
            authority.issue(node, &credentials_dir).unwrap();
            gate::Permit::Bootstrap.grant(&data_dir).unwrap();
            NodeConfig { node: node.clone(), data_dir, credentials_dir, ..config.clone() }
        };
        let members: Vec<_> = config.topology.nodes.iter().map(configure).collect();
        before(&members).await;
        let start = async |member| {
            let mut command = Command::new(PROGRAM);
            command.args(pass_gate(member).await).arg("--unsafe-no-fsync").stderr(Stdio::null());
            command.spawn().expect("target/release/etcd is missing; run `make build`")
        };
        let members = join_all(members.iter().map(start)).await;
        let cluster = Self { config, members, _folder: folder };
        let mirror = tokio::time::timeout(Duration::from_secs(60), Mirror::start(&cluster.config)).await;
        let etcd = Etcd::connect(&cluster.config).await.unwrap();
        (cluster, etcd, mirror.expect("etcd did not start").unwrap())
    }

    async fn client(&self) -> etcd_client::Client {
        let read = |name| std::fs::read(self.config.credentials_dir.join(name)).unwrap();
        let tls = TlsOptions::new()
            .ca_certificate(Certificate::from_pem(read(wire::AUTHORITY_FILE)))
            .identity(Identity::from_pem(read(wire::CERTIFICATE_FILE), read(wire::KEY_FILE)));
        let url = format!("https://{}", self.config.node.address);
        etcd_client::Client::connect([url], Some(ConnectOptions::new().with_tls(tls))).await.unwrap()
    }

    fn signal(&self, member: usize, signal: Signal) {
        kill_process(Pid::from_child(&self.members[member]), signal).unwrap();
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for member in &mut self.members {
            _ = member.kill();
            _ = member.wait();
        }
    }
}

fn node(index: usize) -> Node {
    // On a loopback address of its own, no other test can take the port before etcd does.
    let free = || -> SocketAddr {
        let [a, b]: [u8; 2] = rand::random();
        TcpListener::bind((std::net::Ipv4Addr::new(127, 77, a, b), 0)).unwrap().local_addr().unwrap()
    };
    Node {
        name: format!("etcd-{index}"),
        role: Role::Etcd,
        machine: "local".into(),
        address: free(),
        zone: None,
        peer_address: Some(free()),
        metrics: free(),
        hosts: Vec::new(),
    }
}
