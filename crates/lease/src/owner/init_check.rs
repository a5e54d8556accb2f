//! Starting one sandbox of a version, to learn whether its init succeeds before it is given any traffic.
//!
//! The owner keeps no state for this. Whoever wants to know asks again and again, and the sandbox expires like any idle one.

use model::{FunctionId, TenantId, VersionId};
use protocol::InitCheck;

use super::Owner;
use super::prewarm::Purpose;
use crate::placement::Context;

impl Owner {
    pub fn check_init(
        &mut self,
        tenant: TenantId,
        function: FunctionId,
        version: VersionId,
        context: &mut Context,
    ) -> InitCheck {
        let Some(startable) = self.find_startable(tenant, function, version) else {
            return InitCheck::Pending;
        };
        let is_suspended = self.accounts.terms(tenant).is_some_and(|terms| terms.account.tenant.is_suspended);
        if startable.limit == 0 || is_suspended {
            return InitCheck::Stopped;
        }
        if self.initialized(version) > 0 {
            return InitCheck::Succeeded;
        }
        if !self.is_starting(version) {
            self.prewarm(&startable, 1, Purpose::Trial, context);
        }
        // An invoke may be waiting for an init, in the only seat that there is room for.
        if self.is_starting(version) || self.seats.stock(version).running > 0 {
            InitCheck::Starting
        } else if self.members.iter().any(|member| member.takes_new_work()) {
            InitCheck::NoRoom
        } else {
            InitCheck::Pending
        }
    }

    /// A start on a host that has gone silent does not count.
    fn is_starting(&self, version: VersionId) -> bool {
        self.seats.starting(version).any(|seat| self.members[seat.member()].is_heard())
    }
}
