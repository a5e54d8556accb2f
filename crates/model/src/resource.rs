//! What an account holds for the AWS services other than Lambda. Each resource is one record in etcd: sealed, backed up,
//! and counted against the tenant's quota like a function.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::Account;

/// By `KIND/NAME`.
pub type Resources = BTreeMap<String, Arc<Resource>>;

/// A type that [`Resource`] can hold.
pub trait ResourceKind: Into<Resource> {
    /// It is stored in etcd's keys, so it must never change.
    const PREFIX: &str;
    fn of(resource: &Resource) -> Option<&Self>;
}

macro_rules! resources {
    ($($kind:ident),+ $(,)?) => {
        #[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
        #[allow(clippy::large_enum_variant, reason = "each is behind an Arc")]
        pub enum Resource {
            $($kind(crate::$kind)),+
        }

        $(impl From<crate::$kind> for Resource {
            fn from(resource: crate::$kind) -> Self {
                Self::$kind(resource)
            }
        }

        impl ResourceKind for crate::$kind {
            const PREFIX: &str = concat!(stringify!($kind), "/");

            fn of(resource: &Resource) -> Option<&Self> {
                if let Resource::$kind(it) = resource { Some(it) } else { None }
            }
        })+
    };
}

// Stored records carry these names.
resources! {
    IamPolicy,
    IamRole,
    Booking,
    Mapping,
    Rule,
    Schedule,
    ScheduleGroup,
    LogGroup,
    StoredSecret,
    SecretValue,
}

impl Account {
    pub fn resource<T: ResourceKind>(&self, name: &str) -> Option<&T> {
        T::of(self.resources.get(&key::<T>(name))?)
    }

    /// All of one kind, in the order of their names.
    pub fn resources<'a, T: ResourceKind + 'a>(&'a self) -> impl Iterator<Item = (&'a str, &'a T)> {
        self.resources_beginning(String::new())
    }

    /// The same, of those whose names have this prefix.
    pub fn resources_beginning<'a, T: ResourceKind + 'a>(
        &'a self,
        prefix: String,
    ) -> impl Iterator<Item = (&'a str, &'a T)> {
        let first = key::<T>(&prefix);
        let from_first =
            self.resources.range(first.clone()..).take_while(move |(key, _)| key.starts_with(&first));
        from_first.map_while(|(key, resource)| Some((key.strip_prefix(T::PREFIX)?, T::of(resource)?)))
    }

    /// Adds or replaces one.
    pub fn put_resource<T: ResourceKind>(&mut self, name: &str, resource: T) {
        self.resources.insert(key::<T>(name), Arc::new(resource.into()));
    }

    /// Whether there was one.
    pub fn remove_resource<T: ResourceKind>(&mut self, name: &str) -> bool {
        self.resources.remove(&key::<T>(name)).is_some()
    }
}

fn key<T: ResourceKind>(name: &str) -> String {
    [T::PREFIX, name].concat()
}
