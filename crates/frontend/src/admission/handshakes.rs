//! Taking TLS handshakes in turns, so that a flood of them holds up nobody but its sender.
//!
//! A handshake costs us a signature and its client nothing, since the same hello can be sent again and again.
//! None is refused, because a load balancer or a sale also opens thousands of connections from one address.
//! Instead addresses take turns, and in each lap of the thread handshakes get about as much time as all its
//! other work together. An idle thread spends all its time on them.

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::net::IpAddr;
use std::pin::pin;
use std::rc::Rc;
use std::task::Poll;
use std::time::{Duration, Instant};

use rustc_hash::FxHashMap;
use tokio::sync::{Notify, oneshot};
use tokio::task::{spawn_local, yield_now};

use crate::admission::memory::Holder;

/// What handshakes may take of a lap, however short the rest of it is.
const LEAST_SHARE: Duration = Duration::from_micros(300);
/// Cheap steps must not earn room for a crowd of costly ones.
const MOST_TURNS_PER_LAP: usize = 64;

/// One thread's. Each of its connections waits for one turn at most.
#[derive(Default)]
pub struct Handshakes {
    waiting: RefCell<FxHashMap<Holder, VecDeque<oneshot::Sender<()>>>>,
    /// The keys of `waiting`, the next to be served first.
    rota: RefCell<VecDeque<Holder>>,
    arrival: Notify,
    spent: Cell<Duration>,
}

impl Handshakes {
    pub fn start() -> Rc<Self> {
        let handshakes = Rc::new(Self::default());
        spawn_local(handshakes.clone().give_turns());
        handshakes
    }

    /// Every step waits for a turn, since the client chooses which of its packets completes a message.
    pub async fn run<T>(&self, peer: IpAddr, handshake: impl Future<Output = T>) -> T {
        let mut handshake = pin!(handshake);
        loop {
            let _ = self.queue(Holder::stranger(peer)).await;
            let began = Instant::now();
            let step = futures::poll!(&mut handshake);
            self.spent.update(|spent| spent + began.elapsed());
            match step {
                Poll::Ready(result) => return result,
                // Until its socket wakes this task.
                Poll::Pending => futures::pending!(),
            }
        }
    }

    fn queue(&self, source: Holder) -> oneshot::Receiver<()> {
        let (call, turn) = oneshot::channel();
        let mut waiting = self.waiting.borrow_mut();
        let queue = waiting.entry(source).or_default();
        if queue.is_empty() {
            self.rota.borrow_mut().push_back(source);
            self.arrival.notify_one();
        }
        queue.push_back(call);
        turn
    }

    async fn give_turns(self: Rc<Self>) {
        let mut turns = 1;
        loop {
            let began = Instant::now();
            let given = (0..turns).take_while(|_| self.give_turn()).count();
            if given == 0 {
                self.arrival.notified().await;
                continue;
            }
            yield_now().await;
            let spent = self.spent.take();
            if spent > began.elapsed().saturating_sub(spent).max(LEAST_SHARE) {
                turns = given.div_ceil(2);
            } else if given == turns {
                turns = MOST_TURNS_PER_LAP.min(turns + 1);
            }
        }
    }

    /// False if nobody is waiting. Connections that have closed meanwhile are passed over.
    fn give_turn(&self) -> bool {
        let (mut waiting, mut rota) = (self.waiting.borrow_mut(), self.rota.borrow_mut());
        while let Some(source) = rota.pop_front() {
            let queue = waiting.get_mut(&source).expect("the rota lists those who wait");
            let is_given = std::iter::from_fn(|| queue.pop_front()).any(|call| call.send(()).is_ok());
            if queue.is_empty() {
                waiting.remove(&source);
            } else {
                rota.push_back(source);
            }
            if is_given {
                return true;
            }
        }
        false
    }
}

#[tokio::test(flavor = "local")]
async fn a_newcomer_goes_ahead_of_a_crowd_and_the_whole_crowd_is_served() {
    let (handshakes, served) = (Handshakes::start(), Rc::new(Cell::new(0)));
    let arrive = |host: u8| {
        let (handshakes, served) = (handshakes.clone(), served.clone());
        spawn_local(async move {
            handshakes.run([192, 0, 2, host].into(), async { served.replace(served.get() + 1) }).await
        })
    };
    let crowd: Vec<_> = (0..5000).map(|_| arrive(1)).collect();

    assert!(arrive(2).await.unwrap() < 2 * MOST_TURNS_PER_LAP);
    futures::future::join_all(crowd).await;
    assert_eq!(served.get(), 5001);
}
