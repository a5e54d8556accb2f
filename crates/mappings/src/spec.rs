//! What a poller needs of the catalog.

use std::rc::Rc;

use anyhow::{Context, Result, ensure};
use model::{Account, BrokerAccess, InvokeError, Mapping, Target};

use crate::Filters;
use crate::access::Credentials;

pub struct Spec {
    pub target: Target,
    pub mapping: Mapping,
    /// This and the next are shared with the spec before, unless they differ.
    pub filters: Rc<Filters>,
    pub credentials: Rc<Credentials>,
    /// How many runs the function's limit has room for.
    pub room: u32,
    /// Whether the account's other events and mappings have the same room.
    pub shares_room: bool,
}

impl Spec {
    pub fn new(account: &Account, mapping: &Mapping, before: Option<&Self>) -> Result<Self> {
        ensure!(!account.tenant.is_suspended, InvokeError::TenantSuspended);
        let model::Destination { function: name, qualifier } = mapping.function.clone();
        let reserved = account.functions.get(&name).context(InvokeError::NotFound)?.reserved_concurrency;
        let credentials = Credentials::of(account, mapping)?;
        Ok(Self {
            target: Target { tenant: account.tenant.id, function: name, qualifier },
            mapping: mapping.clone(),
            filters: match before.filter(|it| it.mapping.filters == mapping.filters) {
                Some(before) => before.filters.clone(),
                None => Filters::parse(&mapping.filters)?.into(),
            },
            credentials: match before.filter(|it| *it.credentials == credentials) {
                Some(before) => before.credentials.clone(),
                None => credentials.into(),
            },
            room: reserved.unwrap_or_else(|| event_source::shared_limit(account)),
            shares_room: reserved.is_none(),
        })
    }

    /// Fails if no message could run, so that none is taken from the broker.
    pub fn runnable(self) -> Result<Self> {
        ensure!(self.room > 0, "the function's concurrency limit is 0");
        Ok(self)
    }

    pub fn has_broker_of(&self, other: &Self) -> bool {
        let [ours, theirs] = [self, other].map(|it| it.mapping.access.get(&BrokerAccess::VirtualHost));
        ours == theirs && self.mapping.source == other.mapping.source
    }
}
