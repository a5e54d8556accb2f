//! Which log group a stream belongs to.

use highway::{HighwayHash, PortableHash};
use serde::{Deserialize, Serialize};
use uuid::{Builder, Uuid};

/// The low bits of a UUID, short of those that give its variant.
const MASK: u64 = (1 << 56) - 1;

/// A hash of a log group's name. It is part of each stream's ID, and so a stored format.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogGroupTag(u64);

impl LogGroupTag {
    pub fn of(group: &str) -> Self {
        Self(PortableHash::default().hash64(group.as_bytes()) & MASK)
    }

    pub(super) fn new_stream_id(self) -> Uuid {
        let (high, low) = Uuid::new_v4().as_u64_pair();
        let tagged = Uuid::from_u64_pair(high, low & !MASK | self.0);
        Builder::from_bytes(tagged.into_bytes()).with_version(uuid::Version::Custom).into_uuid()
    }

    pub(super) fn in_stream_id(id: Uuid) -> Option<Self> {
        (id.get_version() == Some(uuid::Version::Custom)).then(|| Self(id.as_u64_pair().1 & MASK))
    }
}
