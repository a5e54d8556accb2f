//! Holding back the writes of all of a thread's links, as `TCP_CORK` does for one socket.
//!
//! A link writes once the tasks that are ready have run. That batches nothing when work ends one piece at a time,
//! even if the thread knows that more is about to end.

use std::cell::RefCell;
use std::task::Waker;

thread_local! {
    /// While the links are corked, the writers that have something to send, in the order of their first message.
    static HELD: RefCell<Option<Vec<Waker>>> = const { RefCell::new(None) };
}

/// Messages that are sent on this thread wait until the guard is dropped, or until their link writes for another
/// reason. A thread may have only one at a time.
#[must_use]
pub struct Cork(());

impl Cork {
    pub fn links() -> Self {
        let previous = HELD.replace(Some(Vec::new()));
        assert!(previous.is_none(), "the links are already corked");
        Self(())
    }
}

impl Drop for Cork {
    fn drop(&mut self) {
        HELD.take().into_iter().flatten().for_each(Waker::wake);
    }
}

/// Wakes a link's writer, now or when the cork is removed.
pub(crate) fn wake_writer(writer: &mut Option<Waker>) {
    let Some(writer) = writer.take() else { return };
    HELD.with_borrow_mut(|held| match held {
        Some(held) => held.push(writer),
        None => writer.wake(),
    });
}
