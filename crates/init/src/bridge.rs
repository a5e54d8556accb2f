//! Init copies the channel and the output between the worker's sockets and the tenant's.
//!
//! Whoever reads, writes or closes a socket wakes all that wait on its other end, and the kernel does that work in the
//! caller's thread. A tenant can make one such call take seconds, with epoll watches, or with descriptors that are slow to
//! close. So tenant code never holds the other end of a socket of the worker's. Init does, in the tenant's cgroups.

use std::fs::File;
use std::io::{self, Write};
use std::net::Shutdown;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};

use linux::sys;
use rustix::pipe::PipeFlags;

use crate::copier::{Copier, wait_for_any};
use crate::gate::{DeliverBy, Gate};
use crate::output;

const BUFFER_BYTES: usize = 64 << 10;

/// The tenant's ends.
pub struct Bridge {
    pub channel: UnixStream,
    pub output: Arc<File>,
    pub deliver_by: DeliverBy,
    swaps: Sender<Swap>,
    /// `None` once the thread has them.
    sockets: Option<Sockets>,
    thread: Option<(Sender<()>, Receiver<()>)>,
}

pub struct Ends {
    pub channel: UnixStream,
    /// A socket, or for the tenant's output perhaps a pipe.
    pub output: File,
}

/// New sockets for the thread to copy from, and where it is to send the old ones.
type Swap = (Ends, Sender<Ends>);

/// Lets extensions' relay get between the bridge and the tenant.
pub struct Interposer {
    swaps: Sender<Swap>,
    output: Arc<File>,
}

/// By whom they lead to.
pub struct Interposed {
    pub tenant: Ends,
    pub worker: Ends,
}

struct Sockets {
    tenant: Ends,
    output_is_pipe: bool,
    swaps: Option<Receiver<Swap>>,
    worker_channel: UnixStream,
    worker_output: OwnedFd,
}

impl Bridge {
    pub fn new(worker_channel: &UnixStream, worker_output: BorrowedFd) -> io::Result<Self> {
        let ((channel, far_channel), (output, far_output)) = (UnixStream::pair()?, output::pair()?);
        // Before Linux 6.16 this fails, and any descriptors are closed as the bytes are read.
        const SO_PASSRIGHTS: i32 = 83;
        for socket in [&channel, &output] {
            let _ = sys::set_socket_option(socket, libc::SOL_SOCKET, SO_PASSRIGHTS, &0_i32.to_ne_bytes());
        }
        let (worker_channel, worker_output) =
            (worker_channel.try_clone()?, worker_output.try_clone_to_owned()?);
        let (swaps, swaps_asked) = mpsc::channel();
        let sockets = Some(Sockets {
            tenant: Ends::new(channel, output),
            output_is_pipe: false,
            swaps: Some(swaps_asked),
            worker_channel,
            worker_output,
        });
        Ok(Self {
            channel: far_channel,
            output: File::from(OwnedFd::from(far_output)).into(),
            swaps,
            deliver_by: DeliverBy::default(),
            sockets,
            thread: None,
        })
    }

    /// The kernel opens a pipe as `/dev/stdout`, and no socket. But a pipe can't be peeked at, which a mailbox needs, and
    /// a long write to one can be split, which frames must not be. It must come before anything is printed.
    pub fn print_to_pipe(&mut self) -> io::Result<()> {
        let sockets = self.sockets.as_mut().expect("the thread has not been started");
        let (reader, writer) = rustix::pipe::pipe_with(PipeFlags::CLOEXEC)?;
        rustix::io::ioctl_fionbio(&reader, true)?;
        (sockets.tenant.output, sockets.output_is_pipe) = (reader.into(), true);
        self.output = File::from(writer).into();
        Ok(())
    }

    pub fn interposer(&self) -> Interposer {
        Interposer { swaps: self.swaps.clone(), output: self.output.clone() }
    }

    /// Starts the thread, which inherits the caller's filter and cgroups. It waits for [`open`](Self::open).
    pub fn spawn(&mut self) -> io::Result<()> {
        let (sockets, deliver_by) =
            (self.sockets.take().expect("it is spawned once"), self.deliver_by.clone());
        let ((open, opened), (drain, drained)) = (mpsc::channel(), mpsc::channel());
        std::thread::Builder::new().spawn(move || opened.recv().map(|()| sockets.copy(deliver_by, drain)))?;
        self.thread = Some((open, drained));
        Ok(())
    }

    /// From now on init must not use the worker's channel itself.
    pub fn open(&self) {
        self.thread.as_ref().and_then(|(open, _)| open.send(()).ok());
    }

    pub fn close_channel(&self) {
        let _ = self.channel.shutdown(Shutdown::Write);
    }

    /// Whether the channel is closed, and the worker has been sent all that was written to it, and all that was printed before that.
    pub fn is_drained(&self) -> bool {
        self.thread.as_ref().is_none_or(|(_, drained)| drained.try_recv() != Err(TryRecvError::Empty))
    }

    pub fn wait_until_drained(&self) {
        self.thread.as_ref().and_then(|(_, drained)| drained.recv().ok());
    }
}

impl Ends {
    fn new(channel: UnixStream, output: UnixStream) -> Self {
        Self { channel, output: OwnedFd::from(output).into() }
    }
}

impl Interposer {
    /// Fails once the runtime has begun its first reply. The bridge must be open.
    pub fn interpose(&self) -> io::Result<Interposed> {
        let ((channel, far_channel), (output, far_output)) = (UnixStream::pair()?, output::pair()?);
        let (give_back, given_back) = mpsc::channel();
        self.swaps.send((Ends::new(channel, output), give_back)).map_err(|_| io::ErrorKind::BrokenPipe)?;
        // This wakes the thread.
        self.output.as_ref().write_all(output::EMPTY_FRAME)?;
        let tenant = given_back.recv().map_err(io::Error::other)?;
        Ok(Interposed { tenant, worker: Ends::new(far_channel, far_output) })
    }
}

impl Sockets {
    /// Drops `drain` when there can be no more replies.
    fn copy(mut self, deliver_by: DeliverBy, drain: Sender<()>) {
        let [events, mut replies] = [BUFFER_BYTES; 2].map(Copier::new);
        // A runtime replies by its mailbox only if this socket is empty.
        let mut printed = if self.output_is_pipe { Copier::reading } else { Copier::peeking }(BUFFER_BYTES);
        let mut events = Gate::new(events, deliver_by);
        let mut drain = Some(drain);
        // The worker takes what has been printed by the time of a reply for that run's. So a reply is held back until this
        // much of the output has been sent.
        let mut held_until = None;
        while drain.is_some() || !events.is_done() || !printed.is_done() {
            self.swaps.take_if(|_| replies.total_received() > 0);
            // Unread output could be the rest of a frame.
            if let Some(swaps) = &self.swaps
                && rustix::io::ioctl_fionread(&self.tenant.output) == Ok(0)
                && let Ok((ends, give_back)) = swaps.try_recv()
            {
                let _ = give_back.send(std::mem::replace(&mut self.tenant, ends));
            }
            let (channel, worker_channel) = (self.tenant.channel.as_fd(), self.worker_channel.as_fd());
            let (output, worker_output) = (self.tenant.output.as_fd(), self.worker_output.as_fd());
            let ready = wait_for_any(&[
                events.interest(&self.worker_channel, &self.tenant.channel),
                replies.interest(channel, worker_channel).filter(|_| held_until.is_none()),
                printed.interest(output, worker_output),
            ]);
            if ready[0] {
                events.copy(&self.worker_channel, &self.tenant.channel);
            }
            if ready[2] {
                printed.copy(output, worker_output);
            }
            if ready[1] && replies.has_unsent() {
                replies.send(channel, worker_channel);
            } else if ready[1] {
                replies.receive(channel);
                held_until = Some(printed.total_sent() + rustix::io::ioctl_fionread(output).unwrap_or(0));
            }
            if held_until.take_if(|goal| printed.is_done() || printed.total_sent() >= *goal).is_some() {
                replies.send(channel, worker_channel);
            }
            drain.take_if(|_| replies.is_done() && held_until.is_none());
        }
    }
}
