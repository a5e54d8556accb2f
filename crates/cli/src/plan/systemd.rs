//! systemd's units for one machine: a service for each node, and a target that starts them all.

use std::path::Path;

use anyhow::Result;
use model::{Node, Role};

use crate::files;
use crate::machine::Machine;

/// Where docs/operations.md installs the programs and the machine's folder.
const PROGRAM: &str = "/opt/lanternfish/bin/lanternfish";
pub(super) const FOLDER: &str = "/var/lib/lanternfish";
/// A unit's memory is protected only as far as its slice's is, and `system.slice` has no protection.
const WORKERS_SLICE: &str = "lanternfish.slice";
/// For a worker's code and heap, which the kernel then does not page out when another program fills the machine.
const PROTECTED_MB_PER_WORKER: usize = 512;

pub fn write_units(machine: &Machine) -> Result<()> {
    let folder = machine.dir.join("systemd");
    if folder.exists() {
        std::fs::remove_dir_all(&folder)?;
    }
    let controls = machine.nodes().filter(|node| node.role == Role::Control);
    let controls: String = controls.map(|node| format!(" {}", unit(node))).collect();
    for node in machine.nodes() {
        // Units stop in the reverse order, so control nodes take the workers' last lines.
        let after = if node.role == Role::Worker { &controls } else { "" };
        files::replace(&folder.join(unit(node)), service(node, machine, after))?;
    }
    let workers = machine.nodes().filter(|node| node.role == Role::Worker).count();
    if workers > 0 {
        let protected_mb = workers * PROTECTED_MB_PER_WORKER;
        let slice = format!(
            "[Unit]\nDescription=Lanternfish Functions: workers\n\n[Slice]\nMemoryMin={protected_mb}M\n"
        );
        files::replace(&folder.join(WORKERS_SLICE), slice)?;
    }
    let services = machine.nodes().map(unit).collect::<Vec<_>>().join(" ");
    let target = format!(
        "[Unit]\nDescription=Lanternfish Functions\nWants={services}\n\n[Install]\nWantedBy=multi-user.target\n"
    );
    files::replace(&folder.join("lanternfish.target"), target)
}

fn unit(node: &Node) -> String {
    format!("lanternfish-{}.service", node.name)
}

/// The node's unit, if systemd runs here and has one for this very folder.
pub fn installed_unit(machine: &Machine, node: &Node) -> Option<String> {
    let text = files::read(&Path::new("/etc/systemd/system").join(unit(node))).ok()?;
    let folder = Path::new(text.split_once(" --dir ")?.1.lines().next()?.trim());
    let is_for_us = folder.canonicalize().ok()? == machine.dir.canonicalize().ok()?;
    (is_for_us && Path::new("/run/systemd/system").exists()).then(|| unit(node))
}

fn service(Node { name, role, .. }: &Node, machine: &Machine, after: &str) -> String {
    let shared = machine.settings.bucket.shared_folder.as_ref().filter(|_| *role == Role::Control);
    let shared = shared.map(|folder| format!(" {folder:?}").replace('%', "%%")).unwrap_or_default();
    let confinement = match role {
        Role::Worker => format!(
            "# It makes the sandboxes' cgroups and namespaces, so it is confined by none.\n\
             Delegate=yes\n\
             TasksMax=infinity\n\
             OOMPolicy=continue\n\
             Slice={WORKERS_SLICE}\n\
             MemoryMin={PROTECTED_MB_PER_WORKER}M\n\
             # Tenants pay for their sockets' memory, but could first reach the kernel's limit for the whole machine.\n\
             ExecStartPre=-/bin/sh -c 'all=$$(getconf _PHYS_PAGES); \
             for file in /proc/sys/net/ipv4/tcp_mem /proc/sys/net/ipv4/udp_mem; do echo $$all $$all $$all >$$file; done'"
        ),
        _ => format!(
            "CapabilityBoundingSet=CAP_NET_BIND_SERVICE\n\
             NoNewPrivileges=yes\n\
             PrivateTmp=yes\n\
             ProtectHome=yes\n\
             ProtectSystem=strict\n\
             CacheDirectory=lanternfish\n\
             ReadWritePaths={FOLDER}{shared}"
        ),
    };
    format!(
        "[Unit]
Description=Lanternfish Functions: {name}
PartOf=lanternfish.target
Wants=network-online.target
After=network-online.target{after}
StartLimitIntervalSec=0

[Service]
ExecStart={PROGRAM} node run {name} --dir {FOLDER}
Restart=always
RestartSec=1
LimitNOFILE=1048576
# The node alone gets SIGTERM, and may finish a run of the longest timeout.
KillMode=mixed
TimeoutStopSec=930
{confinement}
"
    )
}
