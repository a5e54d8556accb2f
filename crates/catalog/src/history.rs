//! Whether etcd's history is still the one that a mirror has followed.
//!
//! An etcd that was started from an old disk uses revisions again, and may pass the mirror's before any probe sees it
//! behind. So each watch begins with the last transaction that the mirror has, as in Raft's log matching.

use etcd_client::Event;
use model::Revision;

use crate::etcd::contents;

#[derive(Clone)]
pub struct Transaction {
    pub revision: Revision,
    pub events: Vec<Event>,
}

impl PartialEq for Transaction {
    fn eq(&self, other: &Self) -> bool {
        let [ours, theirs] = [self, other]
            .map(|it| it.events.iter().map(|event| (event.event_type(), event.kv().map(contents))));
        ours.eq(theirs)
    }
}

/// The newest transaction that two members have confirmed, and what other members have in its place.
#[derive(Default)]
pub struct Tip {
    confirmed: Option<Transaction>,
    others: Vec<(usize, Transaction)>,
}

impl Tip {
    pub fn at(transaction: Transaction) -> Self {
        Self { confirmed: Some(transaction), others: Vec::new() }
    }

    /// Takes what a member has at the mirror's revision. One member's word is not enough, since its disk may be damaged.
    pub fn is_replaced_by(&mut self, member: usize, offer: &Transaction) -> bool {
        self.confirmed.take_if(|it| it.revision != offer.revision);
        self.others.retain(|(other, it)| *other != member && it.revision == offer.revision);
        if self.confirmed.as_ref() == Some(offer) {
            return false;
        }
        let is_confirmed = self.others.iter().any(|(_, it)| it == offer);
        self.others.push((member, offer.clone()));
        // After a load there is none to compare with.
        is_confirmed && self.confirmed.replace(offer.clone()).is_some()
    }
}
