//! A caller's *spares*: leases fetched ahead for functions that it has just invoked.
//!
//! A spare serves only an invoke that arrives within a shelf life of when it was asked for. Owners rely on
//! that, and on nothing else here.

use std::collections::VecDeque;
use std::time::Duration;

use model::{PartitionId, Pass, Target, TenantId};

use crate::Time;
use crate::message::*;
use crate::table::Table;

const MOST_ROWS_A_TENANT: usize = 16;
const MOST_SPARES_A_ROW: usize = 32;

#[derive(Clone, Debug, Default, Hash)]
pub struct Shelf {
    life: Duration,
    rows: Table<TenantId, Vec<Row>>,
    last_ticket: Ticket,
}

/// The owner vetted one pass for one name, so its spares are good for no other.
#[derive(Clone, Debug, Hash)]
struct Row {
    partition: PartitionId,
    target: Target,
    pass: Pass,
    hot_until: Time,
    /// Oldest first.
    spares: VecDeque<Spare>,
}

#[derive(Clone, Debug, Hash)]
struct Spare {
    ticket: Ticket,
    asked_at: Time,
    /// An owner that can spare none says nothing.
    grant: Option<Grant>,
}

impl Shelf {
    /// With a life of zero it stays empty.
    pub fn new(life: Duration) -> Self {
        Self { life, ..Self::default() }
    }

    /// A lease for an invoke that has arrived by `now`, and how long ago it was asked for.
    pub fn take(
        &mut self,
        partition: PartitionId,
        target: &Target,
        pass: &Pass,
        now: Time,
    ) -> Option<(Grant, Duration)> {
        let row =
            self.rows.get_mut(&target.tenant)?.iter_mut().find(|row| row.is(partition, target, pass))?;
        let is_good = |spare: &Spare| spare.grant.is_some() && now - spare.asked_at < self.life;
        let spare = row.spares.remove(row.spares.iter().position(is_good)?)?;
        Some((spare.grant?, now - spare.asked_at))
    }

    /// Notes an invoke, and asks for one spare if there was another lately. So a row grows by one for each
    /// invoke that found it bare, and shrinks by one for each spare that expires.
    pub fn restock(
        &mut self,
        partition: PartitionId,
        target: &Target,
        pass: &Pass,
        now: Time,
    ) -> Option<Request> {
        if self.life.is_zero() {
            return None;
        }
        let (rows, hot_until) = (self.rows.entry(target.tenant).or_default(), now + self.life);
        let Some(row) = rows.iter_mut().find(|row| row.is(partition, target, pass)) else {
            if rows.len() < MOST_ROWS_A_TENANT {
                let (target, pass) = (target.clone(), pass.clone());
                rows.push(Row { partition, target, pass, hot_until, spares: VecDeque::new() });
            }
            return None;
        };
        let was_hot = now < std::mem::replace(&mut row.hot_until, hot_until);
        if !was_hot || row.spares.len() == MOST_SPARES_A_ROW {
            return None;
        }
        self.last_ticket += 1;
        let ticket = self.last_ticket;
        row.spares.push_back(Spare { ticket, asked_at: now, grant: None });
        // Weighted aliases have no spares, so the dice decide nothing.
        Some(Request::Spare(
            partition,
            Acquire { ticket, target: target.clone(), pass: pass.clone(), dice: 0 },
        ))
    }

    /// False if it came too late, and must be given back.
    pub fn put(&mut self, ticket: Ticket, grant: Grant) -> bool {
        let rows = self.rows.get_mut(&grant.lease.claim.tenant).into_iter().flatten();
        let spare = rows.flat_map(|row| &mut row.spares).find(|spare| spare.ticket == ticket);
        spare.map(|spare| spare.grant = Some(grant)).is_some()
    }

    /// The leases to give back, and how long ago each was asked for.
    pub fn expire(&mut self, now: Time) -> Vec<(PartitionId, Lease, Duration)> {
        let mut expired = Vec::new();
        self.rows.retain(|_, rows| {
            rows.retain_mut(|row| {
                while let Some(spare) = row.spares.pop_front_if(|spare| now - spare.asked_at >= self.life) {
                    expired.extend(spare.grant.map(|it| (row.partition, it.lease, now - spare.asked_at)));
                }
                now < row.hot_until
            });
            !rows.is_empty()
        });
        expired
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }
}

impl Row {
    fn is(&self, partition: PartitionId, target: &Target, pass: &Pass) -> bool {
        (self.partition, &self.target, &self.pass) == (partition, target, pass)
    }
}
