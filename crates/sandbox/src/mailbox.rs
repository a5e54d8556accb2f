//! The worker's end of a mailbox, by which small events and replies bypass the sandbox's init. `journal/mailbox.md` has the reasons.
//!
//! The worker wakes the runtime with a futex. The runtime answers by writing to an eventfd, the *doorbell*, which the worker
//! watches and never reads or writes: either call would walk all of the tenant's epoll watches in the worker's thread.
//!
//! A mailbox is set up a step at a time, by descriptors that travel with ordinary events, so no start or invoke waits for it.

use std::io::{self, ErrorKind};
use std::mem;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll};
use std::time::Duration;

use init::channel::{Garbled, Token};
use init::mailbox::{MAILBOX_BYTES, MAX_MESSAGE_BYTES, Slot};
use linux::{SharedMemory, sys};
use rustix::event::{EventfdFlags, eventfd};
use rustix::thread::futex;
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};

use crate::machine::Init;
use crate::optional_files;

/// Its doorbell and its file. Until the offer has ended there is one more, which is the tenant's.
pub const DESCRIPTORS_PER_MAILBOX: u32 = 2;
/// An event that is nearer than this to its start-by time goes through init. Only init can prove that it has dropped one.
const MIN_MAILBOX_MARGIN: Duration = Duration::from_millis(200);
/// Of one [`Mailboxes`], counting those that have outlived their sandboxes. Past this, its sandboxes go on using their channels.
const MAX_UNSEALED: usize = 32;
/// Half of the mappings that the kernel allows a process by default. The worker needs the rest to allocate memory.
static MAPPINGS: Semaphore = Semaphore::const_new(32 << 10);

pub(crate) struct Mailbox {
    state: State,
    init: Arc<Init>,
    group: Arc<Mailboxes>,
    files: Option<SemaphorePermit<'static>>,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Posted {
    InTime,
    /// Whether the runtime has dropped the event can't be known.
    PerhapsLate,
}

enum State {
    /// A sandbox that is invoked only once pays for none. It also stays so while the worker has no files for one.
    NotBegun,
    /// Init gets the file with the next event. It allocates the pages, so they are the tenant's.
    Allocating(OwnedFd),
    Allocated(OwnedFd),
    /// The runtime gets the file and the doorbell with this event. It maps the file, and then seals it.
    Offering(OwnedFd, Ends, OwnedSemaphorePermit),
    Open(Open),
    /// The tenant has the doorbell, and could make the worker wait as that stopped watching it.
    Declined(AsyncFd<OwnedFd>),
    Unavailable,
}

struct Ends {
    memory: SharedMemory,
    /// Nobody else has this opening of the file.
    file: OwnedFd,
    doorbell: AsyncFd<OwnedFd>,
    mapping: SemaphorePermit<'static>,
}

/// The worker must not touch or unmap this memory while the tenant's code lives, because the tenant can make that wait.
type Unsealed = (SharedMemory, SemaphorePermit<'static>);

struct Open {
    ends: Ends,
    sequence: u32,
    turn: Turn,
}

#[derive(PartialEq)]
enum Turn {
    /// The runtime is reading the channel, or will reply there.
    OnChannel,
    /// It waits on the futex.
    Listening,
    /// It may ring once.
    Posted,
}

/// For the sandboxes that can pass descriptors to one another: an ordinary one alone, or a template's clones.
pub(crate) struct Mailboxes {
    /// They all die with it.
    init: Arc<Init>,
    permits: Arc<Semaphore>,
    unsealed: Mutex<Vec<Unsealed>>,
}

impl Mailbox {
    pub fn new(init: Arc<Init>, group: Arc<Mailboxes>) -> Self {
        Self { state: State::NotBegun, init, group, files: None }
    }

    /// Returns `None` if the event must go by the channel. The runtime drops an event that it is woken for after `start_by`,
    /// as when this thread is paused here. Once it has been woken in time, it has until `deliver_by` to get a core.
    pub fn post(
        &mut self,
        head: &mut Vec<u8>,
        payload: &[u8],
        [start_by, deliver_by]: [Duration; 2],
    ) -> Option<Posted> {
        let State::Open(open) = &mut self.state else { return None };
        if open.turn != Turn::Listening
            || head.len() + payload.len() > MAX_MESSAGE_BYTES
            || linux::now() + MIN_MAILBOX_MARGIN >= start_by
        {
            return None;
        }
        head.extend(payload);
        open.wake(head, start_by.min(deliver_by), Turn::Posted);
        if linux::now() < start_by {
            Slot::new(open.ends.memory.words()).set_deliver_by(deliver_by);
        }
        Some(if linux::now() < start_by { Posted::InTime } else { Posted::PerhapsLate })
    }

    /// Must come before an event is written to the channel. Returns the descriptors to send with it.
    pub fn bypass(&mut self) -> Vec<BorrowedFd<'_>> {
        if let State::Allocated(_) = self.state
            && let Ok(permit) = self.group.permits.clone().try_acquire_owned()
            && let State::Allocated(file) = mem::replace(&mut self.state, State::Unavailable)
            && let Ok((ends, offered)) = Ends::new(&file)
        {
            self.state = State::Offering(offered, ends, permit);
        }
        match &mut self.state {
            State::Allocating(file) => return vec![OwnedFd::as_fd(file)],
            State::Offering(file, ends, _) => {
                return vec![OwnedFd::as_fd(file), ends.doorbell.as_fd()];
            }
            State::Open(open) => open.wake(&[], Duration::ZERO, Turn::OnChannel),
            State::NotBegun | State::Allocated(_) | State::Declined(_) | State::Unavailable => {}
        }
        Vec::new()
    }

    /// The runtime has answered an event, and waits for another.
    pub fn end_run(&mut self) {
        if let State::Open(open) = &mut self.state {
            open.turn = Turn::Listening;
            return;
        }
        self.state = match mem::replace(&mut self.state, State::Unavailable) {
            State::NotBegun => {
                self.files = optional_files::take(DESCRIPTORS_PER_MAILBOX + 1);
                match self.files {
                    Some(_) => SharedMemory::create_file("mailbox", MAILBOX_BYTES)
                        .map_or(State::Unavailable, State::Allocating),
                    None => State::NotBegun,
                }
            }
            State::Allocating(file) => State::Allocated(file),
            State::Offering(file, ends, permit) => {
                let _closed = self.files.as_mut().and_then(|files| files.split(1));
                match self.group.end_offer(file, ends, permit) {
                    Ok(ends) => State::Open(Open { ends, sequence: 0, turn: Turn::OnChannel }),
                    Err(doorbell) => State::Declined(doorbell),
                }
            }
            other => other,
        };
    }

    /// A ring that brings no reply to the posted event is an error, so a tenant can't keep waking the worker.
    pub fn poll_reply(&mut self, context: &mut Context, token: Token) -> Poll<Result<Vec<u8>, Garbled>> {
        // This fails only while the runtime shuts down.
        let Some(Poll::Ready(Ok(mut rung))) = self.doorbell().map(|it| it.poll_read_ready(context)) else {
            return Poll::Pending;
        };
        rung.clear_ready();
        Poll::Ready(match &mut self.state {
            State::Open(Open { ends, turn: turn @ Turn::Posted, .. }) => {
                *turn = Turn::OnChannel;
                Slot::new(ends.memory.words()).take_reply(token)
            }
            _ => Err(Garbled::OutOfTurn),
        })
    }

    /// False if the runtime has rung since its last reply.
    pub fn is_silent(&self) -> bool {
        let Some(doorbell) = self.doorbell() else { return true };
        let rung = doorbell.try_io(Interest::READABLE, |_| Ok(()));
        rung.is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    }

    /// The tenant can ring it from the offer on, whether or not it accepts.
    fn doorbell(&self) -> Option<&AsyncFd<OwnedFd>> {
        match &self.state {
            State::Offering(_, ends, _) | State::Open(Open { ends, .. }) => Some(&ends.doorbell),
            State::Declined(doorbell) => Some(doorbell),
            _ => None,
        }
    }
}

impl Drop for Mailbox {
    fn drop(&mut self) {
        match mem::replace(&mut self.state, State::Unavailable) {
            State::Open(open) => self.group.close_after_death(&self.init, open.ends),
            State::Declined(doorbell) => drop_after_death(&self.init, doorbell),
            State::Offering(file, ends, permit) => match self.group.end_offer(file, ends, permit) {
                Ok(ends) => self.group.close_after_death(&self.init, ends),
                Err(doorbell) => drop_after_death(&self.init, doorbell),
            },
            _ => {}
        }
    }
}

impl Ends {
    /// Also returns the opening of the file that the tenant is to get.
    fn new(file: &OwnedFd) -> io::Result<(Self, OwnedFd)> {
        let (file, offered) = (SharedMemory::reopen(file)?, SharedMemory::reopen(file)?);
        let mapping = MAPPINGS.try_acquire().map_err(io::Error::other)?;
        let doorbell = sys::watch(eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?)?;
        Ok((Self { memory: SharedMemory::map(&file)?, file, doorbell, mapping }, offered))
    }
}

impl Open {
    fn wake(&mut self, event: &[u8], deliver_by: Duration, turn: Turn) {
        let slot = Slot::new(self.ends.memory.words());
        (self.sequence, self.turn) = (self.sequence.checked_add(1).unwrap_or(1), turn);
        slot.post(self.sequence, event, deliver_by);
        // If the tenant has made this fail, its run times out.
        let _ = futex::wake(slot.sequence, futex::Flags::empty(), 1);
    }
}

impl Mailboxes {
    /// Dropping the result may kill `init`.
    pub fn beneath(init: Arc<Init>) -> Arc<Self> {
        Arc::new(Self { init, permits: Semaphore::new(MAX_UNSEALED).into(), unsealed: Mutex::default() })
    }

    /// Returns the ends if they are safe to use, and else the doorbell.
    fn end_offer(
        &self,
        file: OwnedFd,
        ends: Ends,
        permit: OwnedSemaphorePermit,
    ) -> Result<Ends, AsyncFd<OwnedFd>> {
        let is_sealed = ends.memory.is_sealed(&file).unwrap_or(false);
        drop_elsewhere(file);
        if is_sealed {
            return Ok(ends);
        }
        drop_elsewhere(ends.file);
        permit.forget();
        self.keep((ends.memory, ends.mapping));
        Err(ends.doorbell)
    }

    /// Kills `init`. A clone may have left the file with its family, which could then hold the lock that unmapping it needs.
    fn close_after_death(self: &Arc<Self>, init: &Arc<Init>, ends: Ends) {
        let this = self.clone();
        after_death(init, move || {
            let Ends { memory, file, mapping, .. } = ends;
            if sys::keep_others_from_opening(&file).is_ok() {
                return drop(memory);
            }
            this.permits.forget_permits(1);
            this.keep((memory, mapping));
        });
    }

    fn keep(&self, mapping: Unsealed) {
        self.unsealed.lock().expect("nothing here panics").push(mapping);
    }
}

impl Drop for Mailboxes {
    fn drop(&mut self) {
        let unsealed = mem::take(self.unsealed.get_mut().expect("nothing here panics"));
        if !unsealed.is_empty() {
            drop_after_death(&self.init, unsealed);
        }
    }
}

fn drop_after_death(init: &Arc<Init>, shared: impl Send + 'static) {
    after_death(init, move || drop(shared));
}

/// Kills `init`, and takes the step off the event loop.
fn after_death(init: &Arc<Init>, step: impl FnOnce() + Send + 'static) {
    init.kill();
    // Without a runtime the worker is stopping.
    if let Ok(runtime) = tokio::runtime::Handle::try_current() {
        let init = init.clone();
        runtime.spawn(async move {
            init.ended().await;
            tokio::task::spawn_blocking(step);
        });
    }
}

/// Closing a file walks the tenant's locks and epoll watches on it, so that is done off the event loop.
fn drop_elsewhere(shared: impl Send + 'static) {
    if let Ok(runtime) = tokio::runtime::Handle::try_current() {
        runtime.spawn_blocking(move || drop(shared));
    }
}
