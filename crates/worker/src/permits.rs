//! Asking a caller to renew the [start permits](lease::HeldPermit) of the runs that it has sent.

use std::cell::RefCell;
use std::time::Duration;

use protocol::{Reply, Ticket};
use rustc_hash::FxHashMap;
use tokio::sync::oneshot;
use tokio::time::timeout;

/// Those of one link.
pub struct PermitRequests {
    send: Box<dyn Fn(&Reply)>,
    /// `None` once the link has closed.
    open: RefCell<Option<FxHashMap<Ticket, oneshot::Sender<bool>>>>,
}

impl PermitRequests {
    pub fn new(send: impl Fn(&Reply) + 'static) -> Self {
        Self { send: Box::new(send), open: RefCell::new(Some(FxHashMap::default())) }
    }

    /// False if the caller refuses, is gone, or does not answer `within` that time.
    pub async fn ask(&self, ticket: Ticket, term: Duration, within: Duration) -> bool {
        let (sender, answer) = oneshot::channel();
        match &mut *self.open.borrow_mut() {
            Some(open) => open.insert(ticket, sender),
            None => return false,
        };
        (self.send)(&Reply::AskToStart(ticket, term));
        let is_renewed = matches!(timeout(within, answer).await, Ok(Ok(true)));
        self.take(ticket);
        is_renewed
    }

    pub fn answer(&self, ticket: Ticket, is_renewed: bool) {
        if let Some(run) = self.take(ticket) {
            let _ = run.send(is_renewed);
        }
    }

    pub fn close(&self) {
        self.open.take();
    }

    fn take(&self, ticket: Ticket) -> Option<oneshot::Sender<bool>> {
        self.open.borrow_mut().as_mut()?.remove(&ticket)
    }
}
