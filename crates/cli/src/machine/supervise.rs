//! Starting and stopping nodes without systemd. Nothing stays behind to watch them.

use std::fs::File;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::join_all;
use model::Role;
use rustix::process::{Pid, Signal, kill_process};

use super::manifest::{Entry, Health, Manifest};
use super::process::Process;
use super::{Machine, presence};
use crate::files;

/// How long a node has to end by itself before it is killed.
const BRIEFLY: Duration = Duration::from_secs(3);
/// For a poll of a queue to end, and a brief run of what it brings.
const FOR_DISPATCHERS: Duration = Duration::from_secs(7);
const MAX_RUN: Duration = Duration::from_secs(930);
/// The stores lose nothing by being killed, and would only wait for a peer to hand over to.
const FOR_STORES: Duration = Duration::from_millis(500);
const TIME_TO_START: Duration = Duration::from_secs(120);
const TIME_TO_DIE: Duration = Duration::from_secs(30);
/// The processes that were last told to stop.
const STOPPING_FILE: &str = "run/.stopping";

impl Machine {
    /// Starts the chosen nodes that aren't running. They outlive this process.
    pub fn start(&self, chosen: impl Fn(&Entry) -> bool) -> Result<Vec<Child>> {
        self.check_can_start()?;
        let _alone = files::lock(&self.dir.join(".lock"))?;
        self.remove_lost_nodes_files()?;
        let mut manifest = self.manifest()?;
        // A node that has just been killed would otherwise count as running, and not be started.
        let processes = manifest.nodes.iter().filter(|node| chosen(node)).filter_map(|node| node.process);
        let killed: Vec<_> = processes.filter(|process| process.is_killed()).collect();
        ensure!(Process::all_end(&killed, TIME_TO_DIE), "a node that was killed won't die");
        let mut children = Vec::new();
        let is_dead = |node: &Entry| !node.is_running() && node.outside_pid.is_none();
        let mut dead = manifest.nodes.iter_mut().filter(|node| chosen(node) && is_dead(node));
        let outcome = dead.try_for_each(|node| {
            let child = self.spawn(&node.name).with_context(|| format!("starting {}", node.name))?;
            node.process = Some(Process::of(&child)?);
            children.push(child);
            Ok(())
        });
        // Even after a failure, so that those that did start can be stopped.
        self.record_and_release(&manifest, &mut children)?;
        outcome.map(|()| children)
    }

    /// A node begins only once its pid is recorded. If this process were killed before that, no command could stop it.
    fn record_and_release(&self, manifest: &Manifest, children: &mut [Child]) -> Result<()> {
        let recorded = manifest.write(&self.dir);
        // They must start even if the disk is full.
        for mut gate in children.iter_mut().filter_map(|child| child.stdin.take()) {
            _ = gate.write_all(b"\n");
        }
        recorded
    }

    /// Returns when the chosen nodes, paused ones too, have ended and left nothing behind.
    pub fn stop(&self, chosen: impl Fn(&Entry) -> bool) -> Result<()> {
        let _alone = files::lock(&self.dir.join(".lock"))?;
        self.stop_within(BRIEFLY, chosen)?;
        if self.manifest()?.nodes.iter().all(|node| !node.is_running() && node.outside_pid.is_none()) {
            self.remove_cgroups()?;
        }
        Ok(())
    }

    /// The same, but every invoke that is under way may finish.
    pub fn stop_gently(&self, chosen: impl Fn(&Entry) -> bool) -> Result<()> {
        self.stop_within(MAX_RUN, &chosen)?;
        // A companion may have restarted its engine meanwhile.
        self.stop(|node| node.role.is_engine() && chosen(node))
    }

    /// Waits for the nodes that a command told to stop before it was cut short. They would count as running, and then end.
    pub fn finish_stopping(&self) -> Result<()> {
        let told: Vec<Process> = files::read_json(&self.dir.join(STOPPING_FILE)).unwrap_or_default();
        self.stop_gently(|node| node.is_running() && node.process.is_some_and(|it| told.contains(&it)))
    }

    pub fn restart(&self, name: &str) -> Result<()> {
        self.check_can_start()?;
        self.stop_gently(|node| node.name == name)?;
        self.start(|node| node.name == name).map(drop)
    }

    /// For a node's companion: kills the node, and starts it again unless that is left to systemd. `outlive` must untie
    /// the caller from the node. Until then it dies with it, so a node that an operator has stopped stays down.
    pub fn restart_from_within(
        &self,
        name: &str,
        pid: Pid,
        outlive: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let _alone = files::lock(&self.dir.join(".lock"))?;
        let mut manifest = self.manifest()?;
        let is_it = |process: Process| process.pid == pid.as_raw_pid() as u32 && process.is_alive();
        let Some(node) = manifest.nodes.iter_mut().find(|node| node.process.is_some_and(is_it)) else {
            return Ok(kill_process(pid, Signal::KILL)?);
        };
        outlive()?;
        node.process.inspect(|process| process.signal(Signal::KILL));
        ensure!(Process::all_end(node.process.as_slice(), TIME_TO_DIE), "{name} won't die");
        let child = self.spawn(name)?;
        node.process = Some(Process::of(&child)?);
        self.record_and_release(&manifest, &mut [child])
    }

    /// A node that systemd runs would only be started again, so it is left for that to stop.
    pub fn check_can_stop(&self, chosen: impl Fn(&Entry) -> bool) -> Result<()> {
        for node in self.manifest()?.nodes.into_iter().filter(chosen) {
            if let Entry { name, outside_pid: Some(pid), .. } = node {
                bail!(
                    "{name} (pid {pid}) is run by another program, so nothing was stopped; \
                     use `systemctl stop lanternfish-{name}`, or whatever runs it"
                );
            }
        }
        Ok(())
    }

    fn stop_within(&self, grace: Duration, chosen: impl Fn(&Entry) -> bool) -> Result<()> {
        self.check_can_stop(&chosen)?;
        let nodes = self.manifest()?.nodes.into_iter().filter(chosen);
        let (stores, others): (Vec<_>, Vec<_>) = nodes.partition(|node| node.role.is_engine());
        let (controls, others): (Vec<_>, Vec<_>) =
            others.into_iter().partition(|node| node.role == Role::Control);
        let (dispatchers, others): (Vec<_>, Vec<_>) =
            others.into_iter().partition(|node| node.role == Role::Dispatcher);
        // Dispatchers need the workers, to run the messages that they hold.
        // Control nodes take the workers' last lines, and the stores take everyone's last writes.
        for (wave, grace) in [
            (&dispatchers, grace.max(FOR_DISPATCHERS)),
            (&others, grace),
            (&controls, grace),
            (&stores, FOR_STORES),
        ] {
            let processes: Vec<Process> = wave.iter().filter_map(|node| node.process).collect();
            let signal_all = |signal| processes.iter().for_each(|process| process.signal(signal));
            if !processes.is_empty() {
                _ = std::fs::write(self.dir.join(STOPPING_FILE), serde_json::to_vec(&processes)?);
            }
            signal_all(Signal::TERM);
            signal_all(Signal::CONT);
            if !Process::all_end(&processes, grace) {
                signal_all(Signal::KILL);
                ensure!(
                    Process::all_end(&processes, TIME_TO_DIE),
                    "a node won't die; did another user start it?"
                );
            }
        }
        // Another command may have started one again meanwhile.
        let is_stopped = |node: &Entry| presence::holder(&self.dir, &node.name).is_none();
        let workers = others.iter().filter(|node| node.role == Role::Worker && is_stopped(node));
        workers.filter_map(|worker| worker.data_dir.as_deref()).try_for_each(sandbox::clean_up)
    }

    /// Fails at once, with its last words, if a chosen node that was started from here has died.
    pub async fn until_ready(&self, chosen: impl Fn(&Entry) -> bool) -> Result<()> {
        let http = crate::http_client::plain_http().build()?;
        let deadline = Instant::now() + TIME_TO_START;
        let read = || anyhow::Ok(self.manifest()?.nodes.into_iter().filter(&chosen).collect::<Vec<_>>());
        let is_dead = |node: &Entry| node.process.is_some() && !node.is_running();
        let (mut nodes, mut late) = (read()?, read()?);
        loop {
            let mut health = join_all(late.iter().map(|node| node.health(&http))).await.into_iter();
            late.retain(|_| health.next() != Some(Health::Ready));
            if nodes.iter().any(is_dead) {
                // Its companion may be restarting it, and holds the lock until it has.
                let _alone = files::lock(&self.dir.join(".lock"))?;
                (nodes, late) = (read()?, read()?);
                if let Some(dead) = nodes.iter().find(|node| is_dead(node)) {
                    bail!("{} has died. {}", dead.name, self.last_words(&dead.name));
                }
            }
            let Some(first) = late.first() else { return Ok(()) };
            ensure!(
                Instant::now() < deadline,
                "{} isn't ready. {}",
                first.name,
                self.last_words(&first.name)
            );
            tokio::time::sleep(Duration::from_millis(25)).await;
        }
    }

    fn last_words(&self, name: &str) -> String {
        let path = self.log_file(name);
        let Ok(log) = files::read(&path) else { return format!("See `journalctl -u lanternfish-{name}`.") };
        let lines: Vec<&str> = log.lines().collect();
        format!("{} ends with:\n{}", path.display(), lines[lines.len().saturating_sub(3)..].join("\n"))
    }

    /// This machine's nodes as they are configured now, with the processes last started for them.
    /// A node that is no longer configured is listed for as long as it runs.
    pub fn manifest(&self) -> Result<Manifest> {
        let mut manifest = Manifest::new(&self.topology, self.nodes())?;
        let recorded = if Manifest::is_in(&self.dir) { Manifest::read(&self.dir)?.nodes } else { Vec::new() };
        for old in recorded {
            match manifest.nodes.iter_mut().find(|node| node.name == old.name) {
                Some(node) => node.process = old.process,
                None if old.is_running() => manifest.nodes.push(old),
                None => {}
            }
        }
        manifest.find_outside_processes(&self.dir);
        manifest.nodes.iter_mut().for_each(|node| node.data_dir = Some(self.data_dir(&node.name)));
        Ok(manifest)
    }

    fn spawn(&self, name: &str) -> Result<Child> {
        crate::files::create_private_folder(&self.dir.join("logs"))?;
        let log = files::open_private(&self.log_file(name), File::options().append(true))?;
        let program = files::this_program()?;
        let node = match self.node(name)?.role {
            Role::Worker => linux::in_own_cgroup(&program),
            _ => Command::new(program),
        };
        let mut command = Command::new("/bin/sh");
        // A process that joins a cgroup by itself does not wait for the kernel's RCU.
        command.args(["-c", r#"read -r _ || exit; { echo 0 >"$0"; } 2>/dev/null; exec "$@" </dev/null"#]);
        command.arg(self.make_cgroup()?.unwrap_or("/dev/null".into()));
        command.arg(node.get_program()).args(node.get_args());
        command.args(["node", "run", name, "--dir"]).arg(&self.dir);
        command.stdin(Stdio::piped()).stdout(log.try_clone()?).stderr(log);
        // A group of its own keeps the terminal's Ctrl-C from it, so that nodes stop in order.
        Ok(command.process_group(0).spawn()?)
    }
}
