//! A private network: a namespace for each machine, with the lab's own namespace as the router between them.
//!
//! A cut makes the router drop packets without a word, so the lab itself always reaches every machine.
//! Nothing touches the real machine's network, and all of it vanishes with the lab's process.

use std::collections::BTreeMap;
use std::ffi::OsStr;
use std::fs;
use std::net::Ipv4Addr;
use std::os::unix::process::CommandExt;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::process::{Child, Command};

const ROUTER: Ipv4Addr = Ipv4Addr::new(10, 99, 0, 1);
/// Names the namespace that the lab was started in, once it has left it.
const LEFT_BEHIND: &str = "LANTERNFISH_LAB_LEFT_NETWORK";

pub struct Network {
    machines: BTreeMap<String, Machine>,
}

struct Machine {
    address: Ipv4Addr,
    /// Keeps the namespace while its node is dead, and ends when its input closes.
    _keeper: Child,
    keeper_pid: u32,
}

/// Starts this program afresh in a network namespace of its own, unless that has happened already.
pub fn enter() -> Result<()> {
    let current = fs::read_link("/proc/self/ns/net")?;
    if std::env::var_os(LEFT_BEHIND).is_some_and(|left| left != current.as_os_str()) {
        return Ok(());
    }
    let mut unshare = std::process::Command::new("unshare");
    if !rustix::process::geteuid().is_root() {
        unshare.arg("--map-root-user");
    }
    unshare.arg("--net").arg(std::env::current_exe()?).args(std::env::args_os().skip(1));
    Err(unshare.env(LEFT_BEHIND, current).exec()).context("running unshare (Debian's package `util-linux`)")
}

impl Network {
    /// The lab must have [entered](enter) a namespace of its own.
    pub(super) async fn new() -> Result<Self> {
        fs::write("/proc/sys/net/ipv4/ip_forward", "1")?;
        ip(Command::new("ip"), "link set lo up").await?;
        Ok(Self { machines: BTreeMap::new() })
    }

    pub async fn add_machine(&mut self, name: &str) -> Result<Ipv4Addr> {
        let mut command = Command::new("unshare");
        command.args(["--net", "sh", "-c", "echo; exec cat"]).process_group(0);
        let mut keeper = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        let (Some(pid), Some(output)) = (keeper.id(), keeper.stdout.take()) else {
            unreachable!("it has just started")
        };
        BufReader::new(output).lines().next_line().await?.context("no network namespace could be made")?;

        let address = Ipv4Addr::from_bits(ROUTER.to_bits() + 1 + self.machines.len() as u32);
        self.machines.insert(name.into(), Machine { address, _keeper: keeper, keeper_pid: pid });
        let outside = format!(
            "link add to{pid} up type veth peer name eth0 netns {pid}\naddress add {ROUTER}/32 dev to{pid}\nroute add {address} dev to{pid}"
        );
        ip(Command::new("ip"), &outside).await?;
        let inside = format!(
            "link set lo up\nlink set eth0 up\naddress add {address}/32 dev eth0\nroute add default via {ROUTER} dev eth0 onlink"
        );
        ip(self.command_on(name, "ip"), &inside).await?;
        Ok(address)
    }

    pub fn command_on(&self, machine: &str, program: impl AsRef<OsStr>) -> Command {
        let mut command = Command::new("nsenter");
        command.arg(format!("--net=/proc/{}/ns/net", self.machines[machine].keeper_pid)).arg(program);
        command
    }

    /// Drops, or no longer drops, packets from the first machine of each pair to the second.
    /// Cuts with different numbers may overlap.
    pub async fn set_cut(&self, number: usize, pairs: &[(String, String)], is_cut: bool) -> Result<()> {
        let verb = if is_cut { "add" } else { "delete" };
        let rule = |(from, to): &(String, String)| {
            let (from, to) = (self.machines[from].address, self.machines[to].address);
            format!("rule {verb} from {from} to {to} priority {} blackhole\n", 1 + number % 30_000)
        };
        ip(Command::new("ip"), &pairs.iter().map(rule).collect::<String>()).await
    }
}

async fn ip(mut command: Command, batch: &str) -> Result<()> {
    let child = command.args(["-batch", "-"]).stdin(Stdio::piped()).spawn();
    let mut child = child.context("running ip (Debian's package `iproute2`)")?;
    child.stdin.take().expect("it is piped").write_all(batch.as_bytes()).await?;
    ensure!(child.wait().await?.success(), "ip refused: {batch}");
    Ok(())
}
