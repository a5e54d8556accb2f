//! Connections that deliver in order after a delay, and that can be cut in silence or reset.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use rand::prelude::*;
use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, ReadHalf, WriteHalf, duplex, split};
use tokio::task::{AbortHandle, spawn_local};
use tokio::time::{Instant, sleep, sleep_until};

use super::world::{CONTROLS, WORKERS};

/// One way.
pub const MAX_DELAY: Duration = Duration::from_millis(10);
const BUFFER_BYTES: usize = 1 << 20;

#[derive(Default)]
pub struct Network {
    /// By worker and control node.
    cut_until: RefCell<[[Option<Instant>; CONTROLS]; WORKERS]>,
    /// Each worker's.
    carriers: RefCell<[Vec<AbortHandle>; WORKERS]>,
}

impl Network {
    /// Gives the worker's end and the control node's.
    pub fn connect(self: &Rc<Self>, worker: usize, control: usize) -> (DuplexStream, DuplexStream) {
        let ((workers_end, near), (controls_end, far)) = (duplex(BUFFER_BYTES), duplex(BUFFER_BYTES));
        let ((from_worker, to_worker), (from_control, to_control)) = (split(near), split(far));
        for (from, to) in [(from_worker, to_control), (from_control, to_worker)] {
            let carrier = spawn_local(self.clone().carry((worker, control), from, to));
            self.carriers.borrow_mut()[worker].push(carrier.abort_handle());
        }
        (workers_end, controls_end)
    }

    async fn carry(
        self: Rc<Self>,
        ends: (usize, usize),
        mut from: ReadHalf<DuplexStream>,
        mut to: WriteHalf<DuplexStream>,
    ) {
        let mut luck = crate::luck::rng();
        loop {
            let mut bytes = Vec::with_capacity(64 << 10);
            let is_open = matches!(from.read_buf(&mut bytes).await, Ok(1..));
            sleep(luck.random_range(Duration::ZERO..MAX_DELAY)).await;
            while let Some(end) = self.cut_until(ends.0, ends.1) {
                sleep_until(end).await;
            }
            if !is_open || to.write_all(&bytes).await.is_err() {
                _ = to.shutdown().await;
                return;
            }
        }
    }

    pub fn cut_until(&self, worker: usize, control: usize) -> Option<Instant> {
        self.cut_until.borrow()[worker][control].filter(|end| *end > Instant::now())
    }

    pub fn cut(&self, worker: usize, control: usize, length: Duration) {
        let end = &mut self.cut_until.borrow_mut()[worker][control];
        *end = Some(Instant::now() + length).max(*end);
    }

    /// What was on its way is lost.
    pub fn reset(&self, worker: usize) {
        self.carriers.borrow_mut()[worker].drain(..).for_each(|carrier| carrier.abort());
    }
}
