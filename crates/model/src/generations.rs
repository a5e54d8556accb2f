//! Counts of the changes to what functions may do and read. An owner compares them to tell whether a front-end that is behind
//! has missed any of those, or only changes that don't matter to a function's call.

use serde::{Deserialize, Serialize};

use crate::{Account, Function, IamPolicy, IamRole, ResourceKind, Revision, StoredSecret};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Generations {
    pub rights: u32,
    pub secrets: u32,
}

impl Generations {
    /// `before` and `after` have only the parts of an account that a change touches.
    pub fn count(&mut self, before: &Account, after: &Account) {
        fn has<T: ResourceKind>(accounts: [&Account; 2]) -> bool {
            accounts.iter().any(|it| it.resources::<T>().next().is_some())
        }
        let both = [before, after];
        let mut functions =
            before.functions.iter().filter_map(|(name, old)| Some((old, after.functions.get(name)?)));
        let changes_rights = has::<IamRole>(both)
            || has::<IamPolicy>(both)
            || functions.any(|(old, new)| rights_differ(old, new));
        self.rights = self.rights.wrapping_add(changes_rights.into());
        self.secrets = self.secrets.wrapping_add(has::<StoredSecret>(both).into());
    }
}

/// The last runs of a deleted version go by `$LATEST`.
fn rights_differ(old: &Function, new: &Function) -> bool {
    old.versions().any(|was| {
        let is = new.version(was.number).unwrap_or(&new.latest);
        (&was.role, &was.integrations.boundary) != (&is.role, &is.integrations.boundary)
    })
}

/// Those by which a front-end allowed a function's call.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SeenGenerations {
    pub rights: u32,
    /// `None` for an invoke.
    pub secrets: Option<u32>,
    pub at: Revision,
}

impl SeenGenerations {
    pub fn differ_from(&self, current: Generations) -> bool {
        self.rights != current.rights || self.secrets.is_some_and(|seen| seen != current.secrets)
    }
}
