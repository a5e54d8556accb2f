//! What a poller needs of the catalog.

use std::rc::Rc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use model::{Account, BrokerAccess, Function, InvokeError, Mapping, Qualifier, Target};

use crate::Filters;
use crate::access::Credentials;

pub struct Spec {
    pub target: Target,
    pub mapping: Mapping,
    /// This and the next are shared with the spec before, unless they differ.
    pub filters: Rc<Filters>,
    pub credentials: Rc<Credentials>,
    /// The function's. Of an alias with two versions, the longer one's.
    pub timeout: Duration,
    pub allows_recursion: bool,
    /// How many runs the function's limit has room for.
    pub room: u32,
    /// Whether the account's other events and mappings have the same room.
    pub shares_room: bool,
}

/// Whether the mapping has a [runnable](Spec::runnable) spec, without the work of parsing its filters.
pub fn is_polled(account: &Account, mapping: &Mapping) -> bool {
    mapping.is_enabled
        && !account.tenant.is_suspended
        && account.functions.get(&mapping.function.function).is_some_and(|it| room(account, it) > 0)
        && Credentials::of(account, mapping).is_ok()
}

fn room(account: &Account, function: &Function) -> u32 {
    function.reserved_concurrency.unwrap_or_else(|| event_source::shared_limit(account))
}

impl Spec {
    pub fn new(account: &Account, mapping: &Mapping, before: Option<&Self>) -> Result<Self> {
        ensure!(!account.tenant.is_suspended, InvokeError::TenantSuspended);
        let model::Destination { function: name, qualifier } = mapping.function.clone();
        let function = account.functions.get(&name).context(InvokeError::NotFound)?;
        let versions = function.share_out(qualifier.as_ref().unwrap_or(&Qualifier::LATEST), u32::MAX);
        let timeout = versions.iter().map(|(version, _)| version.timeout()).max();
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
            timeout: timeout.context(InvokeError::NotFound)?,
            allows_recursion: function.allows_recursion,
            room: room(account, function),
            shares_room: function.reserved_concurrency.is_none(),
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
