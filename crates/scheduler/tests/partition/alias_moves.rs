//! A large move of an alias is gradual, and over by the time that it is acknowledged.

use std::time::Duration;

use lease::tuning::MIN_SHIFTED_RUNS;
use model::*;
use protocol::{AliasMove, Denial, MAX_SHIFT_DELAY, SHIFT_TIME};

use crate::rig::Rig;

const TENANT: TenantId = TenantId(1);

struct Move {
    rig: Rig,
    new: VersionId,
    question: AliasMove,
}

fn alias(version: VersionNumber, revision_id: &str) -> Alias {
    Alias { version, revision_id: revision_id.into(), ..Alias::default() }
}

impl Move {
    /// From `$LATEST` to version 1. The owner has been asked about it once.
    fn with_runs(runs: u32) -> Self {
        let mut rig = Rig::with_hosts(4, 400, Duration::from_secs(600));
        let new = rig.add_tenant(TENANT, 1000).add_functions(TENANT, 1)[0];
        rig.publish_with_snap_start(&[new]);
        rig.set_alias(new, &alias(VersionNumber::Latest, "before"));
        let old = (0..runs).map(|_| rig.begin_run(new).unwrap().0.version).last();
        let question = AliasMove {
            tenant: TENANT,
            function: FunctionId(new.0),
            from: [old, None],
            canary_parts_per_million: 0,
            to: new,
            parts_per_million: 1_000_000,
            shifts_at: Some(alias(VersionNumber::Published(1), "moved").revision_key()),
        };
        rig.ask_to_prewarm(question);
        Self { rig, new, question }
    }

    fn commit(mut self, revision_id: &str) -> Self {
        self.rig.ask_to_prewarm(self.question);
        self.rig.set_alias(self.new, &alias(VersionNumber::Published(1), revision_id));
        self
    }

    fn tenths_to_new(&mut self) -> usize {
        let mut is_new = |tenth: &u32| {
            let (live, seed) = (Some(Qualifier::Alias("live".into())), u32::MAX / 20 * (2 * tenth + 1));
            let lease = self.rig.acquire_as(self.new, live, seed).unwrap().lease;
            self.rig.give_back(lease);
            lease.version == self.new
        };
        (0..10).filter(&mut is_new).count()
    }
}

#[test]
fn traffic_shifts_evenly_and_only_after_the_commit() {
    let mut large = Move::with_runs(MIN_SHIFTED_RUNS);
    assert_eq!(large.tenths_to_new(), 0);

    let mut large = large.commit("moved");
    for tenths in [0, 5, 10] {
        assert_eq!(large.tenths_to_new(), tenths);
        large.rig.wait(SHIFT_TIME / 2);
    }
}

#[test]
fn a_small_move_and_any_other_change_to_the_alias_take_effect_at_once() {
    assert_eq!(Move::with_runs(MIN_SHIFTED_RUNS / 2).commit("moved").tenths_to_new(), 10);
    assert_eq!(Move::with_runs(MIN_SHIFTED_RUNS).commit("another").tenths_to_new(), 10);
}

#[test]
fn a_question_that_comes_late_begins_no_shift() {
    let mut large = Move::with_runs(MIN_SHIFTED_RUNS);
    large.rig.wait(2 * MAX_SHIFT_DELAY);
    assert_eq!(large.commit("moved").tenths_to_new(), 10);
}

#[test]
fn nor_does_one_that_comes_late_just_behind_another_moves() {
    let mut large = Move::with_runs(MIN_SHIFTED_RUNS);
    large.rig.wait(2 * MAX_SHIFT_DELAY);

    large.rig.ask_to_prewarm(AliasMove { shifts_at: Some(7), ..large.question });

    assert_eq!(large.commit("moved").tenths_to_new(), 10);
}

#[test]
fn a_canary_that_is_promoted_keeps_the_traffic_that_it_had() {
    let mut large = Move::with_runs(MIN_SHIFTED_RUNS);
    (large.question.from[1], large.question.canary_parts_per_million) = (Some(large.new), 500_000);
    large.rig.ask_to_prewarm(large.question);

    // Five of the ten seeds chose the canary.
    assert_eq!(large.commit("moved").tenths_to_new(), 5);
}

#[test]
fn a_shift_orders_the_missing_sandboxes_ahead_of_its_runs_and_no_more() {
    let Move { mut rig, new, question } = Move::with_runs(MIN_SHIFTED_RUNS).commit("moved");
    let wanted = rig.seats_of(question.from[0].unwrap());
    // No spare is ordered until the new version's template has been built.
    rig.wait(SHIFT_TIME / 4);
    assert_eq!((rig.templates_of(new), rig.seats_of(new)), (1, 0));

    for _half in 0..2 {
        for _ in 0..MIN_SHIFTED_RUNS / 2 {
            let acquire = |rig: &mut Rig| rig.acquire_as(new, Some(Qualifier::Alias("live".into())), 0);
            let mut grant = acquire(&mut rig);
            // A caller asks again once the hosts have heard of the pool's higher level.
            if matches!(grant, Err(Denial::NotNow)) {
                rig.wait(SHIFT_TIME / 20);
                grant = acquire(&mut rig);
            }
            rig.present(grant.unwrap());
        }
        assert_eq!(rig.seats_of(new), wanted);
    }
}

#[test]
fn a_version_that_was_rolled_back_from_loses_its_idle_sandboxes() {
    let (first, latest) = (VersionNumber::Published(1), VersionNumber::Latest);
    let canary = Some(Canary { version: first, parts_per_million: 1, weight_bits: None });
    for before in [alias(first, "moved"), Alias { canary, ..alias(latest, "canary") }] {
        let Move { mut rig, new, .. } = Move::with_runs(0);
        rig.set_alias(new, &before);
        let grant = rig.acquire_as(new, Some(Qualifier::Version(first)), 0).unwrap();
        let (lease, sandbox) = rig.present(grant);
        rig.finish(lease, sandbox);
        rig.wait(Duration::from_secs(12));
        assert_eq!(rig.seats_of(new), 1);

        rig.set_alias(new, &alias(latest, "rolled back"));

        rig.wait(Duration::from_secs(2));
        assert_eq!(rig.seats_of(new), 0);
    }
}
