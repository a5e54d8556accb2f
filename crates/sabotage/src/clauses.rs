//! Every clause that a promise rests on, in the order of `docs/protocol.md`.

type Text = &'static str;

pub struct Clause {
    pub name: Text,
    /// The test of `proof` that must fail without it, or enough of its name.
    pub witness: Text,
    /// Below `crates/`.
    pub file: Text,
    /// A quotation, in which « and » mark the expression to take out.
    pub code: Text,
    pub instead: Text,
}

const SEEDS: &str = "no_seed_breaks_a_promise";
const LYING_OWNER: &str = "a_host_is_safe_from_a_lying_owner";
const ADVERSARY: &str = "no_tenant_harms_its_neighbour";

#[rustfmt::skip]
pub const CLAUSES: &[Clause] = &[
    // Rule 1: the worker decides.
    clause("epoch-check", LYING_OWNER, "lease/src/host/mod.rs",
        "«self.epoch() == Some(lease.epoch)»", "true"),
    clause("incarnation-check", LYING_OWNER, "lease/src/host/mod.rs",
        "«lease.incarnation == self.incarnation»", "true"),
    clause("serial-check", LYING_OWNER, "lease/src/host/mod.rs",
        "if «lease.serial <= seat.serial»", "false"),
    clause("version-check", LYING_OWNER, "lease/src/scheduler/mod.rs",
        "«held.version() == Some(lease.version)»", "held.version().is_some()"),
    clause("start-the-leased-version", LYING_OWNER, "lease/src/scheduler/mod.rs",
        "«version.id == run.lease.version»", "true"),
    clause("idle-check", LYING_OWNER, "lease/src/host/mod.rs",
        "if «matches!(seat.state, SeatState::Running { .. })» { return Err(Refusal::Overbooked)", "false"),
    clause("allowance-check", LYING_OWNER, "lease/src/host/mod.rs",
        "«self.running.count(&lease.claim.pool()) >= lease.allowance»", "false"),
    clause("end-check", LYING_OWNER, "lease/src/host/mod.rs",
        "«now >= lease.end»", "false"),

    // Rule 2: the worker's word frees a slot.
    clause("revoke-at-the-worker", SEEDS, "lease/src/owner/sweep.rs",
        "«State::Leased(Run { holder: None, ..run })»", "State::Empty"),
    clause("revoke-what-a-report-omits", "a_lease_on_its_way_is_not_forgotten", "lease/src/owner/hearing.rs",
        "«seat.serial > reported.serial»", "false"),
    clause("news-names-its-lease", "late_news_of_a_seat", "lease/src/owner/hearing.rs",
        "|seat| «seat.serial == serial»", "true"),
    clause("report-after-a-broken-link", SEEDS, "lease/src/owner/hearing.rs",
        "«self.members[index].lose_track()»;", "()"),
    clause("recount", "a_run_granted_far_from_the_limit", "lease/src/owner/grant.rs",
        "_ => «return Err(Setback::Full(full))»", "self.known_runs(wish, full)"),
    clause("recount-after-asking", "a_recount_does_not_speak_for", "lease/src/owner/recount.rs",
        "«recount.covered > 0»", "recount.round > 0"),
    clause("no-429-for-silence", "two_live_owners", "lease/src/owner/grant.rs",
        "_ if «alive < limit»", "false"),
    clause("no-429-for-hosts-not-asked", "a_host_that_returns_during_a_recount", "lease/src/owner/member.rs",
        "«self.missed_rounds < round»", "true"),
    clause("no-429-for-overdue-runs", "a_run_that_is_slow_to_die", "lease/src/owner/grant.rs",
        ".saturating_sub(«overdue»)", "0"),
    clause("no-429-for-stray-leases", "a_lease_that_never_reached_its_caller", "lease/src/owner/recount.rs",
        "«now - run.granted_at >= STRAY_AFTER»", "false"),
    clause("account-limit", "a_reservation_that_is_moved", "lease/src/owner/grant.rs",
        "«self.seats.runs_in(claim.account())»", "0"),
    clause("account-limit-under-faults", SEEDS, "lease/src/owner/grant.rs",
        "«self.room_in_account(wish, turn) == 0»", "false"),
    clause("give-back-unused-leases", "an_unused_lease_goes_back", "lease/src/call.rs",
        "«self.unused.take()»", "None"),
    clause("no-leases-for-lost-callers", "a_dead_caller_is_not_given", "lease/src/owner/sweep.rs",
        "«self.recounts.forget(caller)»", "()"),

    // Rule 3: fence, then report.
    clause("conditional-writes", "a_write_that_lands_after", "proof/src/world/etcd.rs",
        "«self.etcd.catalog.cell(partition).revision != write.replaces»", "false"),
    clause("epochs-only-rise", LYING_OWNER, "lease/src/host/mod.rs",
        "«self.epoch() < Some(message.epoch)»", "self.epoch() != Some(message.epoch)"),
    clause("reported-runs-count", SEEDS, "lease/src/owner/hearing.rs",
        "«translate(reported.state, &self.accounts, report.heartbeat.stamp, turn.now)»", "State::Empty"),
    clause("doubt-strangers", "the_owner_of_an_empty_roster", "lease/src/candidate.rs",
        "«self.doubt(catalog)»", "Duration::ZERO"),
    clause("step-down", "the_wrong_owner_does_not_acknowledge", "lease/src/placement.rs",
        "if «cell.epoch == self.catalog.cell(partition).cell.epoch»",
        "cell.epoch == self.catalog.cell(partition).cell.epoch || matches!(standing, \
         Standing::Owner(_)) && cell.owner != self.config.id"),
    clause("sandboxes-outlive-owners", "nothing_destroys_itself", "lease/src/host/mod.rs",
        "«self.contact.tick(now)»",
        "self.contact.tick(now); if self.contact.is_lost() { for seat in 0..self.seats.len() \
         { self.clear(seat as u16, self.seats[seat].serial, Duration::ZERO, now, out) } }"),

    // Rule 4: silence is charged.
    clause("charge-the-silent", "a_silent_host_is_charged", "lease/src/owner/grant.rs",
        "= «inherited».saturating_add(", "0u32"),
    clause("stay-in-the-spread", "a_warm_sandbox_is_not_used_where", "lease/src/owner/grant.rs",
        "«spread.allowance_at(position)»", "spread.allowance"),
    clause("record-before-use", "a_higher_limit_is_not_used_until", "lease/src/owner/accounts.rs",
        "self.unsettled.remove(&tenant); «return»;",
        "let mut hoped = catalog.clone(); hoped.allowances.insert(tenant, widened(&recorded, \
         account).into()); self.review(tenant, &hoped, None, seen, now); \
         self.unsettled.remove(&tenant); self.unrecorded.insert(tenant, seen); return"),
    clause("mind-the-write-in-flight", "a_limit_that_is_raised_again", "lease/src/owner/accounts.rs",
        "«!covers(&record.clone().unwrap_or_default())»", "false"),
    clause("keep-old-allowances", "an_old_allowance_stays_visible", "lease/src/owner/recording.rs",
        "«run.granted_at <= changed_at»", "false"),
    clause("keep-inherited-allowances", "an_allowance_outlives_two_owners", "lease/src/owner/recording.rs",
        "if «self.inheritance.is_settled()» &&", "true"),
    clause("keep-old-rosters", "the_allowances_of_a_smaller_roster", "lease/src/owner/recording.rs",
        "«cell.past_rosters.push(before)»", "()"),
    clause("runs-follow-into-a-reservation", "its_runs_along_into", "lease/src/owner/grant.rs",
        "return «self.seats.runs_of(wish.claim)»",
        "self.seats.usage(wish.claim.pool()).map_or(0, |usage| usage.total)"),
    clause("runs-follow-out-of-a-reservation", "its_runs_along_out", "lease/src/owner/grant.rs",
        "if «matches!(pool, Pool::Shared(_))»", "false"),
    clause("charges-follow-into-a-reservation", "its_charges_along_into", "lease/src/owner/inheritance.rs",
        "«existed && !stood_apart»", "false"),
    clause("charges-follow-out-of-a-reservation", "its_charges_along_out", "lease/src/owner/inheritance.rs",
        "«terms.lapsed.iter().map(reserved).fold(shared(), u32::saturating_add)»", "shared()"),
    clause("charge-the-account", "for_a_lowered_reservation", "lease/src/owner/grant.rs",
        "saturating_add(«charge(pool)»)", "0"),
    clause("charge-deleted-functions", "for_a_deleted_function", "lease/src/owner/recording.rs",
        "«record.deleted_limit.saturating_add(bound.limit)»", "0"),

    // Rule 5: an owner needs recent proof.
    clause("proof", "half_a_roster_is_not_enough", "lease/src/owner/mod.rs",
        "&& «self.authority.has_proof(now)»", "true"),
    clause("etcd-confirms-our-epoch", "half_a_roster_is_not_enough", "lease/src/owner/authority.rs",
        "if «epoch == self.epoch»", "true"),
    clause("proof-dates-from-the-question", "a_late_answer_from_etcd", "proof/src/world/mod.rs",
        "placement.confirmed(partition, «asked_at», epoch)", "_now"),
    clause("echoes-date-from-the-stamp", "late_heartbeats_are_no_proof", "lease/src/owner/member.rs",
        "Some(«heartbeat.echo»)", "turn.now"),
    clause("more-than-half", "half_a_roster_is_not_enough", "lease/src/owner/authority.rs",
        "«roster.len().checked_sub(1)? / 2»", "roster.len().checked_sub(1)?.div_ceil(2)"),
    clause("hosts-stand-in-for-etcd", "as_long_as_etcd_is_down", "lease/src/owner/authority.rs",
        "«by_roster.max(authority.confirmed)»", "authority.confirmed"),
    clause("established-by-half", "less_than_half_is_not_enough", "lease/src/owner/authority.rs",
        "«2 * fenced.count() >= self.ring.len()»", "true"),
    clause("wait-out-predecessors", "nothing_is_acknowledged_while", "lease/src/owner/authority.rs",
        "«turn.now + at_most(PROOF)»", "turn.now"),
    clause("both-rosters", "quorums_overlap_when", "lease/src/owner/authority.rs",
        "«by_roster.min(self.majority_echo(&write.cell.roster))»", "by_roster"),
    clause("fence-before-roster-changes", "quorums_overlap_because", "lease/src/owner/recording.rs",
        "if «self.authority.alone_for(turn.now).is_some()»", "true"),
    clause("drain-before-leaving", "a_draining_host_stays", "lease/src/owner/recording.rs",
        "&& «!may_be_running»", "true"),
    clause("no-leases-while-leaving", "a_host_that_may_have_left", "lease/src/owner/member.rs",
        "«!self.leaving»", "true"),
    clause("ask-etcd-before-admitting", "a_forgetful_worker", "lease/src/owner/hearing.rs",
        "«self.authority.confirmed_after(member.incarnation_since)»", "true"),
    clause("await-admission", "a_restarted_host_ignores", "lease/src/host/mod.rs",
        "map_or(«self.owner.is_some()»,", "true"),
    clause("kill-leftovers", SEEDS, "proof/src/nodes/worker.rs",
        "Node::Worker(index); «self.kill_sandboxes(node)»",
        "self.agenda.cancel_all(|event| matches!(event, Event::HandlerAnswers(at, _) if at == \
         node))"),

    // Rule 6: every lease ends.
    clause("end-times", "two_live_owners", "lease/src/owner/sweep.rs",
        "«turn.now >= run.over_by»", "member.silent"),
    clause("guard", "a_stopped_worker_keeps_a_slot", "proof/src/nodes/worker.rs",
        r#"sandbox")); «self.kill_sandboxes(node)»"#, "()"),
    clause("margin-for-the-guard", "a_stopped_worker_keeps_a_slot", "lease/src/time.rs",
        "«remaining + GUARD_GRACE + KILL_TIME»", "remaining"),
    clause("margin-for-drift", "a_stopped_worker_keeps_a_slot", "lease/src/time.rs",
        "«span + span / DRIFT»", "span"),
    clause("inherited-runs-take-time", "a_silent_host_is_charged", "lease/src/owner/inheritance.rs",
        "«Duration::from_secs(timeout_s.into()) + LEASE_SLACK»", "Duration::ZERO"),
    clause("ignore-late-heartbeats", "late_heartbeats_do_not_cut", "lease/src/owner/host_clock.rs",
        "«!possible.contains(&self.at_least(now))»", "true"),
    clause("know-the-clock", "only_ever_read_late", "lease/src/owner/grant.rs",
        "«member.clock.is_known(turn.now)»", "true"),

    // Rule 7: suspect fast, reclaim slowly.
    clause("suspect-yourself-first", "suspicion_does_not_feed_overload", "lease/src/owner/suspicion.rs",
        "«quiet.len() > tenth.max(2)»", "false"),

    // Rule 8: retry only what provably never started.
    clause("send-once", "nobody_is_charged_twice", "lease/src/call.rs",
        "CallEvent::LinkLost if «self.sent»", "false"),
    clause("no-5xx-once-sent", "nobody_is_charged_twice", "lease/src/call.rs",
        r#"«self.answer(Outcome::unknown("Its worker was lost, or stopped answering"))»"#,
        "Step::Finish(Err(InvokeError::Unavailable))"),
    clause("second-run-only-if-asked", "nobody_is_charged_twice", "lease/src/owner/grant.rs",
        "«wish.function.retries_on_host_loss()»", "true"),
    clause("second-run-of-the-same-version", "a_second_run_never_runs_another", "lease/src/call.rs",
        "«grant.lease.version == version»", "true"),
    clause("no-third-run", "there_is_no_third_run", "lease/src/call.rs",
        "«self.kind == Kind::Synchronous» && self.grant", "true"),
    clause("refusal-waits-for-second-run", "a_late_refusal_of_the_first_run", "lease/src/hedge.rs",
        "if «self.second == Second::NotStarted»", "true"),

    // Rule 9: a change is acknowledged when the owner has it.
    clause("acknowledge-only-when-alone", "nothing_is_acknowledged_while", "lease/src/owner/mod.rs",
        "«self.authority.alone_for(now)»?", "Some(Duration::ZERO)"),
    clause("acknowledge-only-what-is-in-force", SEEDS, "lease/src/owner/mod.rs",
        "«self.accounts.oldest_unapplied()»", "None"),
    clause("check-the-pass", "a_revoked_key_runs_nothing", "lease/src/owner/grant.rs",
        "«pass.check(target, &self.catalog)».map_err", "Ok(())"),

    // Rule 10: one deadline.
    clause("one-deadline", SEEDS, "lease/src/call.rs",
        "until: «self.before_deadline(LAST_MOMENT)»", "now + self.timeout"),

    // Rule 11: a move is one write.
    clause("count-what-is-left-behind", "runs_that_are_left_behind_count", "lease/src/owner/grant.rs",
        "«wish.terms.left_behind(wish.function)»", "0"),
    clause("left-behind-counts-in-the-account", "left_behind_are_charged_to_the_account", "lease/src/owner/accounts.rs",
        "«left_behind.map(|runs| runs.all).sum()»", "0"),
    clause("left-behind-follows-its-function", "they_count_in_whichever_pool", "lease/src/owner/accounts.rs",
        "«runs.all - runs.shared»", "0"),
    clause("stop-before-handing-over", "nothing_is_granted_while_the_hand_over", "lease/src/owner/moving.rs",
        "«self.accounts.forget(tenant)»", "()"),
    clause("stay-stopped", "nothing_is_granted_while_the_hand_over", "lease/src/owner/accounts.rs",
        "&& «!is_handed_over»", "true"),
    clause("see-etcd-before-stopping", "a_tenant_stays_and_is_served", "lease/src/owner/moving.rs",
        "«!self.authority.confirmed_within(ETCD_SEEN_WITHIN, turn.now)»", "false"),
    clause("hand-over-only-when-alone", "a_tenant_stays_while_a_deposed", "lease/src/owner/moving.rs",
        "«self.authority.alone_for(turn.now).is_some()»", "true"),
    clause("hand-over-only-when-all-reported", "a_tenant_stays_while_a_silent", "lease/src/owner/moving.rs",
        "«self.inheritance.is_settled()»", "true"),
    clause("inherit-what-is-left-behind", "a_successor_answers_for_the_runs", "lease/src/owner/inheritance.rs",
        "=> «Some(runs.timeout_s)»", "None"),
    clause("one-move-at-a-time", "a_second_move_waits", "lease/src/owner/accounts.rs",
        "«account.left_behind().is_none()»", "true"),
    clause("one-partition-an-incarnation", LYING_OWNER, "lease/src/host/mod.rs",
        "«ours != message.partition»", "false"),
    clause("release-only-when-idle", LYING_OWNER, "lease/src/host/mod.rs",
        "«!self.running.is_empty()»", "false"),
    clause("release-reincarnates", LYING_OWNER, "lease/src/host/mod.rs",
        "«self.incarnation.0.wrapping_add(1)»", "self.incarnation.0"),

    // Sharing seats among tenants.
    clause("leave-seats-for-others", ADVERSARY, "lease/src/owner/choice.rs",
        "«budget::leaves_headroom(own.leased.into(), available)»", "true"),
    clause("headroom-is-by-tenant", ADVERSARY, "lease/src/owner/choice.rs",
        "«self.has_headroom(index, wish.claim.tenant)»", "wish.claim.reserved || self.has_headroom(index, wish.claim.tenant)"),
    clause("provisioned-runs-leave-headroom", ADVERSARY, "lease/src/owner/choice.rs",
        "}) && «!self.seats.is_borrowing(wish.claim.tenant)»", "true"),
    clause("seats-in-use-are-not-headroom", ADVERSARY, "lease/src/owner/choice.rs",
        "«all.pinned - own.pinned»", "0"),
    clause("evict-unclaimed-starts", ADVERSARY, "lease/src/owner/eviction.rs",
        "else { return None; }; let is_provisioned = «self.must_keep(version)»",
        "if matches!(self.seats[id].state, State::Starting { .. }) { return None } else { self.must_keep(version) }"),
    clause("prewarms-take-borrowed-seats", ADVERSARY, "lease/src/owner/eviction.rs",
        "«version != wanted.id»", "version != wanted.id && (cause == Cause::Invoke || !item.is_in_use(now))"),
    clause("evict-borrowed-provisioning", ADVERSARY, "lease/src/budget.rs",
        "«tenant_holds > shares.fair.max(1) && requester_holds + 1 < tenant_holds»", "false"),
    clause("max-min-share", ADVERSARY, "lease/src/budget.rs",
        "«max_min_share(holdings.chain([u64::MAX]), capacity)»", "equal"),

    // Sharing a worker's memory.
    clause("evict-template-builds", ADVERSARY, "lease/src/scheduler/memory.rs",
        "«pool.template.building()».and_then", "None"),
    clause("evict-outgrown-provisioning", ADVERSARY, "lease/src/scheduler/memory.rs",
        "«self.eviction_candidates()».into_iter().filter_map(ranked)",
        "self.eviction_candidates().into_iter().filter(|it| !it.item.is_provisioned).collect()"),
    clause("a-template-is-used-by-its-clones", ADVERSARY, "lease/src/scheduler/memory.rs",
        "«sandboxes.iter().map(|&(_, since)| since).fold(pool.last_used, Time::max)»", "Time(0)"),
    clause("evicted-provisioning-waits", ADVERSARY, "lease/src/scheduler/memory.rs",
        "«!self.overprovisioned.contains_key(&tenant)»", "true"),

    // Sharing its start permits.
    clause("permits-can-be-taken-back", ADVERSARY, "lease/src/scheduler/ledger.rs",
        "«!self.is_saturated() && held < if self.has_free_permit() { self.permits } else { fair_share }»",
        "self.permits_held.values().sum::<u32>() < self.permits as u32"),
    clause("provisioning-ignores-the-queue", "a_queue_of_starts_does_not_keep", "lease/src/owner/prewarm.rs",
        "is_in_time = «purpose == Purpose::Provisioning»", "false"),
];

const fn clause(name: Text, witness: Text, file: Text, code: Text, instead: Text) -> Clause {
    Clause { name, witness, file, code, instead }
}
