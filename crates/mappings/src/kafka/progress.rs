//! How far one partition has got, and what its consumer group has stored. It does no I/O.

use std::time::Instant;

use tokio_util::sync::CancellationToken;

use super::answers::{Commit, Position};
use crate::lanes::LanePermit;

#[derive(Default)]
pub struct Progress {
    /// Every record before this has succeeded, or was filtered out.
    pub done: Option<Position>,
    /// What the group had when it was last read or written.
    committed: Option<Commit>,
    /// A commit that got no answer, and may have been stored.
    in_doubt: Option<Commit>,
    pub must_recommit: bool,
    /// Cancelled once another has set the group's offset. The lane then ends, and the next one starts from that offset.
    pub reset: CancellationToken,
    pub end: i64,
    pub end_seen_at: Option<Instant>,
    pub has_lane: bool,
    /// Kept until the lane's last offset has been committed, so that the next poller goes on from there.
    pub permit: Option<LanePermit>,
}

impl Progress {
    /// For a lane that is about to start.
    pub fn new(start: Option<Position>, committed: Option<Commit>) -> Self {
        Self { done: start, committed, must_recommit: true, has_lane: true, ..Self::default() }
    }

    /// The position to commit, if one is due.
    pub fn uncommitted(&self) -> Option<Position> {
        let is_due = self.must_recommit || self.done != self.committed.map(|it| it.position);
        self.done.filter(|_| is_due && !self.reset.is_cancelled())
    }

    /// Takes in what the group has now. The mark alone can't tell whose that is, since some tools copy it to a new offset.
    pub fn note_stored(&mut self, stored: Commit) {
        let is_stored = |known: &Commit| {
            known.position.offset == stored.position.offset && known.is_ours == stored.is_ours
        };
        if let Some(sent) = self.in_doubt.take_if(|sent| is_stored(sent)) {
            self.committed = Some(sent);
        } else if !self.committed.as_ref().is_some_and(is_stored) {
            self.reset.cancel();
        }
    }

    pub fn begin_commit(&mut self, position: Position) {
        self.in_doubt = Some(Commit { position, is_ours: true });
    }

    pub fn finish_commit(&mut self) {
        self.committed = self.in_doubt.take();
        self.must_recommit = false;
    }

    pub fn lag(&self) -> u64 {
        self.end.saturating_sub(self.done.map_or(self.end, |done| done.offset)).max(0) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn commit(offset: i64, is_ours: bool) -> Commit {
        Commit { position: Position::at(offset, None), is_ours }
    }

    /// The group has offset 10, and the lane has got to 20.
    fn ahead_of_group() -> Progress {
        Progress::new(Some(Position::at(20, None)), Some(commit(10, true)))
    }

    #[test]
    fn an_offset_that_another_has_set_is_not_overwritten() {
        for stored in
            [commit(0, false), commit(10, false), commit(20, false), commit(0, true), commit(30, true)]
        {
            let mut progress = ahead_of_group();

            progress.note_stored(stored);

            assert!(progress.reset.is_cancelled() && progress.uncommitted().is_none());
        }
    }

    #[test]
    fn a_commit_that_got_no_answer_is_no_reset_whether_or_not_it_was_stored() {
        let mut progress = ahead_of_group();
        progress.begin_commit(Position::at(20, None));

        for offset in [10, 20, 20] {
            progress.note_stored(commit(offset, true));
        }

        assert!(!progress.reset.is_cancelled());
    }
}
