//! One type, encoded as either of two protocol versions.
//!
//! Messages are encoded by position, with no names or lengths, so a field must be left out for a peer that lacks it.

use std::cell::Cell;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::ProtocolVersion;

/// What one node may send to another. Implement it with [`link_messages!`](crate::link_messages).
pub trait LinkMessage: Serialize + DeserializeOwned {}

impl LinkMessage for () {}
impl LinkMessage for crate::Time {}
impl LinkMessage for bytes::Bytes {}

/// Lets these types be sent, and adds a test that holds them to the recordings in the crate's `encodings` folder.
/// The crate needs `encodings` among its dev-dependencies.
#[macro_export]
macro_rules! link_messages {
    ($($message:ident),+) => {
        $(impl $crate::LinkMessage for $message {})+

        #[test]
        fn recorded_encodings() {
            $(encodings::check::<$message>(env!("CARGO_MANIFEST_DIR"), stringify!($message));)+
        }
    };
}

thread_local! {
    /// serde can pass no argument down to a field. `None` outside a message, as in a record of etcd's.
    static ENCODING: Cell<Option<ProtocolVersion>> = const { Cell::new(None) };
}

impl ProtocolVersion {
    /// Runs `codec`, in which every message is encoded and decoded as this version.
    #[inline]
    pub fn scope<T>(self, codec: impl FnOnce() -> T) -> T {
        let outer = ENCODING.replace(Some(self));
        let result = codec();
        ENCODING.set(outer);
        result
    }
}

/// A field that version `N` added: `#[serde(default, with = "Since::<10>")]`.
pub type Since<const N: u16> = InVersions<N, { u16::MAX }>;
/// A field that only versions up to `N` have: `#[serde(default, with = "Until::<9>")]`.
pub type Until<const N: u16> = InVersions<0, N>;
/// A field that no message has.
pub type OnlyInRecords = InVersions<0, 0>;

/// In a message of any other version the field takes no bytes, and is read as its default. Records always have it.
pub struct InVersions<const FIRST: u16, const LAST: u16>;

impl<const FIRST: u16, const LAST: u16> InVersions<FIRST, LAST> {
    fn is_present() -> bool {
        ENCODING.get().is_none_or(|version| (FIRST..=LAST).contains(&version.0))
    }

    pub fn serialize<T: Serialize, S: Serializer>(field: &T, to: S) -> Result<S::Ok, S::Error> {
        if Self::is_present() { field.serialize(to) } else { to.serialize_unit() }
    }

    pub fn deserialize<'de, T: Deserialize<'de> + Default, D: Deserializer<'de>>(
        from: D,
    ) -> Result<T, D::Error> {
        if Self::is_present() { T::deserialize(from) } else { Ok(T::default()) }
    }
}
