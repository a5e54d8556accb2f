//! The front-end and the owner disagree about which keys exist (rule 9).

use std::task::Poll;

use model::InvokeError::KeyRevoked;
use model::{AuthContext, Revision, Seen};

use super::cast::*;

impl World {
    /// At a front-end whose catalog is of this revision.
    fn try_key(&mut self, id: &str, at: Revision) -> Result<Ending, InvokeError> {
        let pass = AuthContext { key: Some(Seen { id: id.into(), at }), ..AuthContext::default() };
        let call = self.invoke_with(pass, CALLER, CHECKOUT, ms(1));
        self.outcome(call)
    }

    /// As a control node that is cut off from etcd asks the first owner.
    fn check_key(&mut self, id: &str, at: Revision) -> Option<bool> {
        let (key, arrived, mut verdict) = (Seen { id: id.into(), at }, self.clock(FIRST), Poll::Pending);
        loop {
            self.place(FIRST, |placement, now, out| {
                verdict = placement.is_revoked(TOLLGATE, &key, arrived, now, out)
            });
            match verdict {
                Poll::Ready(verdict) => return verdict,
                Poll::Pending => self.wait(ms(2)),
            }
        }
    }
}

#[test]
fn a_revoked_key_runs_nothing_whoever_is_owner() {
    let mut world = World::selling(workers(3), 3, 3);
    world.change(Change::AddKey("stolen", TOLLGATE));
    world.change(Change::AddKey("kept", TOLLGATE));
    let cut_off_at = world.etcd.catalog.revision;

    world.change(Change::RevokeKey("stolen"));

    for _owner in 0..2 {
        world.wait(secs(5));
        assert!(world.is_acknowledged());
        assert_eq!(world.try_key("stolen", cut_off_at), Err(KeyRevoked));
        assert_eq!(world.try_key("kept", cut_off_at), Ok(Success));
        world.inflict(Fault::Kill(world.owner(PARTITION), secs(1)));
    }
}

#[test]
fn a_new_key_works_before_the_owner_has_heard_of_it() {
    let mut world = World::selling(workers(3), 3, 3);
    world.inflict(Fault::Deafen(FIRST, FOR_GOOD));

    world.change(Change::AddKey("new", TOLLGATE));

    assert_eq!(world.try_key("new", world.etcd.catalog.revision), Ok(Success));
}

#[test]
fn an_owner_that_was_frozen_with_its_machine_vouches_for_no_revoked_key() {
    let mut world = World::selling(Setup { machines: 3, ..workers(3) }, 3, 3);
    world.change(Change::AddKey("stolen", TOLLGATE));
    let cut_off_at = world.etcd.catalog.revision;
    world.wait(secs(1));
    assert_eq!(world.check_key("stolen", cut_off_at), Some(false));
    world.separate(&[FIRST, A], &[Node::Etcd, SECOND, THIRD, B, C], FOR_GOOD);
    [FIRST, A].into_iter().for_each(|node| world.inflict(Fault::Freeze(node, secs(5))));

    world.change(Change::RevokeKey("stolen"));

    world.wait(ms(5100));
    assert!(world.is_acknowledged());
    assert_eq!(world.check_key("stolen", cut_off_at), None);
}
