//! A shard's log: the segments that follow one another, each naming the position at which the one before it ended.
//!
//! A listing also has strays: the inputs of merges, and the last writes of deposed holders.

use std::collections::BTreeMap;

use crate::directory::Directory;
use crate::segment::Segment;
use crate::shard::Position;
use crate::storage::Listing;

#[derive(Clone, Debug, Default)]
pub struct Chain {
    /// All up to here has expired.
    pub floor: Position,
    pub segments: Vec<Segment>,
    pub directories: Vec<Directory>,
}

impl Chain {
    /// Ends with the last segment of the newest holder, and gets there with the fewest gaps and then the fewest segments.
    pub fn choose(listing: &Listing) -> Self {
        struct Path {
            gaps_and_length: (usize, usize),
            last: Segment,
            previous: Option<Position>,
        }
        let mut listed = listing.segments.clone();
        listed.sort_by_key(|segment| (segment.bounds.last, segment.epoch, segment.level));
        let mut best = BTreeMap::<Position, Path>::new();
        for &last in &listed {
            let after = last.bounds.after;
            let previous = best.range(..=after).next_back();
            let (gaps, length) = previous.map_or((0, 0), |(_, path)| path.gaps_and_length);
            let previous = previous.map(|(end, _)| *end);
            let is_linked = previous.map_or(after <= listing.horizon, |end| end == after);
            let gaps_and_length = (gaps + usize::from(!is_linked), length + 1);
            if best.get(&last.bounds.last).is_none_or(|other| gaps_and_length <= other.gaps_and_length) {
                best.insert(last.bounds.last, Path { gaps_and_length, last, previous });
            }
        }
        let tip = listed.iter().max_by_key(|it| (it.epoch, it.bounds.last)).map(|it| &best[&it.bounds.last]);
        let paths = std::iter::successors(tip, |path| best.get(&path.previous?));
        let mut segments: Vec<_> = paths.map(|path| path.last).collect();
        segments.reverse();
        let floor = segments
            .first()
            .map_or(listing.expired, |first| first.bounds.after.min(listing.may_have_expired));
        Self { floor, segments, directories: listing.directories.clone() }
    }

    pub fn head(&self) -> Position {
        self.segments.last().map_or(self.floor, |segment| segment.bounds.last)
    }

    /// The end of each stretch whose segments are missing, oldest first.
    pub fn gaps(&self) -> impl Iterator<Item = Position> {
        self.missing().map(|gap| gap.end)
    }

    /// Those stretches, each from the end of the segment before it.
    pub fn missing(&self) -> impl Iterator<Item = std::ops::Range<Position>> {
        let ends = std::iter::once(self.floor).chain(self.segments.iter().map(|segment| segment.bounds.last));
        let starts = self.segments.iter().map(|segment| segment.bounds.after);
        ends.zip(starts).filter(|(end, start)| end != start).map(|(end, start)| end..start)
    }

    /// The segments that end later than `position`.
    pub fn since(&self, position: Position) -> &[Segment] {
        &self.segments[self.segments.partition_point(|segment| segment.bounds.last <= position)..]
    }

    /// What the floor would be, had the segments up to `position` expired.
    pub fn floor_at(&self, position: Position) -> Position {
        self.since(position).first().map_or(self.head(), |it| it.bounds.after.min(position)).max(self.floor)
    }

    /// The segments after the last gap. Nothing before it is merged or deleted, since it may yet be filled.
    pub fn unbroken(&self) -> &[Segment] {
        self.since(self.gaps().last().unwrap_or_default())
    }

    /// Adds a new segment, or a merged one in place of its inputs.
    pub fn insert(&mut self, segment: Segment) {
        let place = |position| self.segments.len() - self.since(position).len();
        self.segments.splice(place(segment.bounds.after)..place(segment.bounds.last), [segment]);
    }

    pub fn expire(&mut self, until: Position) {
        let expired = self.segments.drain(..self.segments.len() - self.since(until).len()).next_back();
        self.floor = expired.map_or(self.floor, |segment| segment.bounds.last);
        self.directories.retain(|directory| directory.last > until);
    }

    /// Whether a segment of the chain has the same range, and so the same lines but for those that were erased.
    pub fn has_twin_of(&self, stray: &Segment) -> bool {
        let range = |segment: &Segment| (segment.bounds.after, segment.bounds.last);
        self.since(stray.bounds.after).first().map(range) == Some(range(stray))
    }

    /// Whether one segment of the chain takes the stray's place. This is a strict order, so two holders never each
    /// delete the copy that the other relies on.
    pub fn supersedes(&self, stray: &Segment) -> bool {
        let (after, last) = (stray.bounds.after, stray.bounds.last);
        self.since(after).first().is_some_and(|own| {
            own.bounds.after <= after
                && last <= own.bounds.last
                && (!self.has_twin_of(stray) || (own.epoch, own.level) > (stray.epoch, stray.level))
        })
    }
}
