//! One version's sandboxes on one worker: idle ones (LIFO), starts, and waiting invokes (FIFO).
//!
//! Every sandbox or start is paid for by one seat, but is tied to none. The seats that are not leased tell the
//! owner the truth about the pool: one is `Idle` for each idle sandbox, and one is `Starting` for each start
//! that no waiting invoke needs.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use lease::Time;
use model::{TemplateNotes, Version};
use protocol::SeatState;

use crate::admission::Admission;
use crate::hosts::{Hosts, Seat};
use crate::templates::Template;
use crate::waiters::{ServiceRate, Waiter};
use crate::{SandboxId, WorkerEffect};

const MAX_PASSED_OVER: Duration = Duration::from_secs(1);

#[derive(Clone, Debug, Hash)]
pub struct SandboxPool {
    pub version: Arc<Version>,
    /// When the version's code arrived. Nothing is started until it has.
    pub fetched_at: Option<Time>,
    pub template: Template,
    pub template_notes: TemplateNotes,
    /// A template that is being built to take the place of the one that is ready.
    pub successor: Option<SandboxId>,
    /// How many of the version's zips had bytecode when a template's build last began.
    compiled_at_last_build: usize,
    /// When a run last ended. The template counts as idle since then.
    pub last_used: Time,
    /// The tenant's concurrency limit, as of the version's last lease.
    pub tenant_limit: Option<u32>,
    /// With when each became idle. The most recent is last, and is used next, so that surplus sandboxes age out.
    pub idle: Vec<(SandboxId, Time)>,
    /// How many sandboxes invokes are using, or keep while they wait for a core.
    pub busy: usize,
    /// Starts that are waiting for a permit, oldest first.
    pub queued: VecDeque<QueuedStart>,
    pub starting: Vec<SandboxId>,
    pub waiters: VecDeque<Waiter>,
    pub service_rate: ServiceRate,
    /// In the order in which they became idle. No seat has been idle longer than the sandbox at its index, so a
    /// seat whose keep-alive ends never takes a sandbox with it early.
    pub ready_seats: Vec<Seat>,
    pub starting_seats: Vec<Seat>,
}

#[derive(Clone, Copy, Debug, Hash)]
pub struct QueuedStart {
    pub since: Time,
    pub is_provisioned: bool,
}

impl SandboxPool {
    pub fn new(version: Arc<Version>) -> Self {
        Self {
            version,
            fetched_at: None,
            template: Template::Absent,
            template_notes: TemplateNotes::default(),
            successor: None,
            compiled_at_last_build: 0,
            last_used: Time(0),
            tenant_limit: None,
            idle: Vec::new(),
            busy: 0,
            queued: VecDeque::new(),
            starting: Vec::new(),
            waiters: VecDeque::new(),
            service_rate: ServiceRate::default(),
            ready_seats: Vec::new(),
            starting_seats: Vec::new(),
        }
    }

    /// A lease has arrived for one of the pool's free seats.
    pub fn lease_seat(&mut self, seat: Seat) {
        let Some(own) = remove(&mut self.ready_seats, seat) else {
            remove(&mut self.starting_seats, seat);
            return;
        };
        // If a much fresher sandbox ran in its place, this one would inherit that seat's keep-alive, again and again.
        if self.idle[self.idle.len() - 1].1 - self.idle[own].1 > MAX_PASSED_OVER {
            self.idle[own..].rotate_left(1);
        }
    }

    pub fn take_idle(&mut self) -> Option<SandboxId> {
        let (sandbox, _) = self.idle.pop()?;
        self.busy += 1;
        Some(sandbox)
    }

    /// Gives up a free seat, and with it an idle sandbox or a start. Returns what is to be destroyed.
    pub fn remove_seat(&mut self, seat: Seat) -> Option<SandboxId> {
        if let Some(index) = remove(&mut self.ready_seats, seat) {
            return Some(self.idle.remove(index).0);
        }
        remove(&mut self.starting_seats, seat)?;
        if self.queued.pop_back().is_some() { None } else { self.starting.pop() }
    }

    /// Gives up an idle sandbox. Returns the seat that is now empty.
    pub fn remove_idle(&mut self, sandbox: SandboxId) -> Option<Seat> {
        let index = self.idle.iter().position(|&(id, _)| id == sandbox)?;
        self.idle.remove(index);
        Some(self.ready_seats.remove(index))
    }

    /// Gives up a start that is under way, unless an invoke needs it. Returns whether it did.
    pub fn remove_unclaimed_start(&mut self, start: SandboxId) -> bool {
        let index =
            self.starting.iter().position(|&id| id == start).filter(|_| !self.starting_seats.is_empty());
        index.map(|index| self.starting.remove(index)).is_some()
    }

    /// Gives idle sandboxes to the invokes that have waited longest. `began` is when the start of the newest idle
    /// sandbox began, if that start has just ended.
    pub fn serve_waiters(
        &mut self,
        began: Option<Time>,
        admission: &mut Admission,
        now: Time,
        out: &mut Vec<WorkerEffect>,
    ) {
        while let Some(&waiter) = self.waiters.front()
            && let Some(sandbox) = self.take_idle()
        {
            self.waiters.pop_front();
            self.service_rate.note_served(self.waiters.len(), now);
            let wait = waiter.wait(self.fetched_at, began, now);
            if admission.enter(self.version.id, waiter.with(sandbox, wait), now) {
                out.push(WorkerEffect::Assign(waiter.seat, sandbox, wait));
            }
        }
    }

    /// Relabels the free seats until they match the sandboxes and starts, and queues a start for any waiting
    /// invoke that has none.
    pub fn match_seats(&mut self, hosts: &mut Hosts, now: Time, out: &mut Vec<WorkerEffect>) {
        let version = self.version.id;
        while self.starts() < self.waiters.len() {
            self.queued.push_back(QueuedStart { since: now, is_provisioned: false });
        }
        while self.ready_seats.len() < self.idle.len() {
            let seat = self.starting_seats.remove(0);
            self.ready_seats.push(seat);
            hosts.relabel(seat, SeatState::Idle { version, since: now }, now, out);
        }
        let unclaimed = self.starts() - self.waiters.len();
        for seat in self.ready_seats.split_off(self.idle.len()) {
            if self.starting_seats.len() < unclaimed {
                self.starting_seats.push(seat);
                hosts.relabel(seat, SeatState::Starting { version }, now, out);
            } else {
                hosts.relabel(seat, SeatState::Empty, now, out);
            }
        }
        for seat in self.starting_seats.split_off(unclaimed) {
            hosts.relabel(seat, SeatState::Empty, now, out);
        }
    }

    /// Those that are queued and those that are under way.
    pub fn starts(&self) -> usize {
        self.queued.len() + self.starting.len()
    }

    /// Whether an invoke is waiting for which no start has begun.
    pub fn is_awaited(&self) -> bool {
        self.waiters.len() > self.starting.len()
    }

    pub fn needs_template_build(&self) -> bool {
        match self.template {
            Template::Queued { .. } => true,
            // Its clones would go on without the bytecode. A `SnapStart` version's have no import left to do.
            Template::Ready { .. } if !self.version.snap_start && self.successor.is_none() => {
                self.compiled_zips() > self.compiled_at_last_build
            }
            _ => false,
        }
    }

    pub fn begin_template_build(&mut self, id: SandboxId) {
        self.compiled_at_last_build = self.compiled_zips();
        match self.template {
            Template::Queued { host } => self.template = Template::Building { host, id },
            _ => self.successor = Some(id),
        }
    }

    fn compiled_zips(&self) -> usize {
        self.version
            .compiled
            .iter()
            .filter(|it| it.zip.is_some() && it.runtime == self.version.runtime)
            .count()
    }

    pub fn is_unused(&self) -> bool {
        self.idle.is_empty() && self.busy == 0 && self.starts() == 0 && self.template.host().is_none()
    }
}

/// Searches from the end, where the seat that the owner leases next usually is. Returns its index.
fn remove(seats: &mut Vec<Seat>, seat: Seat) -> Option<usize> {
    let index = seats.iter().rposition(|&other| other == seat)?;
    seats.remove(index);
    Some(index)
}
