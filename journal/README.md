# Journal

One file for each decision: the problem, what was tried, the numbers, and the wrong guesses. A design that lost is
gone from the tree; where it was built, its file names the commit.

**The protocol**

- [lease-based-placement](lease-based-placement.md): what others learned, and what we took. Start here.
- [seats](seats.md): why a lease names a seat, and not a sandbox.
- [offers](offers.md): send a run at once, or ask the worker first?
- [leases-ahead](leases-ahead.md): leases fetched before their invokes. Exact, and not worth it.
- [moves](moves.md): moving a tenant or a host to another partition, under load.
- [hand-overs](hand-overs.md): moving a partition off a starved owner, and evening out the placement nodes.
- [failover](failover.md): how overload deposed owners, and takeovers at full size.
- [zones](zones.md): leases that lapse, and allowances that follow demand without etcd.
- [second-runs](second-runs.md): running an idempotent invoke again when its host is lost.

**Tenants**

- [moving-in](moving-in.md): limited keys, how much of IAM, who serves secrets, and domains by tags.
- [container-images](container-images.md): who pulls, what is stored, and how a pull and a layer are confined.

**Speed**

- [performance-before-0.2.0](performance-before-0.2.0.md): every earlier run, with its commit and machine.
- [default-sale](default-sale.md): the sale with no setting, and the warm path, against release 0.1.0.
- [slow-cores](slow-cores.md): why a hostile sale refuses buyers when the host takes CPU, and what bounds Fastify's sale.
- [release-figures](release-figures.md): the last runs of 0.2.0, and the rooflines of the targets that it misses.
- [many-machines](many-machines.md): the whole sale and the whole region with release 0.2.0.
- [many-machines-0.3.0](many-machines-0.3.0.md): the same with 0.3.0, and what makes a lease's tail.
- [baseline](baseline.md): the commit that gains are measured against.
- [slab-of-calls](slab-of-calls.md): a slab with prefetching, polling for brief runs and fixed windows, none of which we kept.
- [same-core-wake-ups](same-core-wake-ups.md): a sixth off a warm invoke's CPU, which a handler's threads would pay for.
- [allocator](allocator.md): why workers and control nodes keep memory that they have freed.
- [mailbox](mailbox.md): events and replies through shared memory, what keeps that safe, and what else the worker spends on an invoke.
- [warm-path](warm-path.md): where a warm invoke's CPU goes, run queues for brief runs, small invokes beside large ones, and the targets that we missed.
- [links](links.md): what carries messages between nodes, and why it is not gRPC.
- [link-count](link-count.md): two ways to bound the number of links.
- [full-link-thread](full-link-thread.md): why one front-end of a region answered late, and why a starved node became a successor.
- [batching](batching.md): spacing a link's writes by its queueing delay, in place of a setting.
- [lease-latency](lease-latency.md): an owner's long steps, busy polling, and a tail that is the machine's.
- [serving-by-time](serving-by-time.md): why one pause collapsed an owner with many callers.
- [coalescing](coalescing.md): a full event loop wakes less often.
- [http2](http2.md): an HTTP/2 server of our own, and calls with no timer.
- [owner-threads](owner-threads.md): link threads around a lock or a deciding thread, and an owner's long steps.
- [cold-starts](cold-starts.md): what an ordinary start costs, and why we first decided against forking.
- [templates](templates.md): importing a handler once, and forking sandboxes from it.
- [exact-templates](exact-templates.md): sharing a Python import with no setting, by forking at the first instruction that could differ.
- [standby-templates](standby-templates.md): keeping templates in proportion to the concurrency limit, so that they exist before a sale.
- [priming](priming.md): running the handler in the template, and other ways to make a clone's first invoke cheap.
- [scheduler](scheduler.md): one pool for each version, and one eviction policy.
- [one-budget](one-budget.md): sharing seats, memory and start permits by tenant, and who chooses what to evict.
- [kernel-locks](kernel-locks.md): keeping cores idle beside a tenant that burns everything, and tenants off the cgroup lock.
- [cpu-quotas](cpu-quotas.md): one rule for CPU, forks side by side, gradual alias moves, and a machine's first sale.
- [memory-grants](memory-grants.md): limits that add up, at which a tenant waits.
- [starts-made-ahead](starts-made-ahead.md): why no stock of cgroups or clones is kept, and why a quota also limits starts.
- [alias-move-stalls](alias-move-stalls.md): why a large alias move stalled, a machine's first sale, and how the prototypes for faster clones rank.
- [start-bottlenecks](start-bottlenecks.md): why event loops have no real-time priority, and why a step is limited by the cgroup mutex.
- [open-files](open-files.md): a worker offers only the seats that it has files for, after one account for them failed.
- [neighbours](neighbours.md): the last ways to take a neighbour's CPU, memory and pids.
- [sale-bottlenecks](sale-bottlenecks.md): page faults, a hostile neighbour and cgroup removal, once starts are clones.
- [bytecode](bytecode.md): compiling Python at upload, in a process that can only compute.
- [runtime-images](runtime-images.md): pinned root file systems, and how a blank sandbox gets one.
- [code-distribution](code-distribution.md): getting a 20 MB zip to every machine within a second.
- [slow-starts](slow-starts.md): a long queue of starts, and a kernel full of sandboxes.
- [stampede](stampede.md): who waits when a sale opens, and why.
- [region](region.md): the whole workload on many machines, and what gave way.
- [overload](overload.md): fair queueing and backpressure at five times capacity, and why refusing is not enough.
- [invoke-cost](invoke-cost.md): a second try at half a million a second on one machine, which gained 5%.
- [streaming](streaming.md): flow control for streamed responses, and why a stream's start ends its call.
- [costs-of-fixes](costs-of-fixes.md): the sales before and after the fixes of 0.4.0.
- [narrowed-promises](narrowed-promises.md): which promises were restored, and why others stay narrower.
- [reproductions](reproductions.md): every bug's script run again, and new cases of users' reports.
- [run-reports](run-reports.md): START, END and REPORT without a cost on every invoke.

**Storage**

- [configuration](configuration.md): how a tenant's change reaches the data plane.
- [start-gate](start-gate.md): keeping an old or damaged etcd disk from voting.
- [replication](replication.md): three copies of code and events, without consensus.
- [bucket](bucket.md): code in S3 or a folder: reads without a key, deletions that land late, backups and the migration.
- [images-in-grants](images-in-grants.md): why the owner, and not the worker, says which image a runtime has.
- [event-queue](event-queue.md): a fair queue for many tenants, as a log of batches.
- [event-fairness](event-fairness.md): a bound for each tenant on events and logs, and a repair that failed in silence.
- [large-catalog](large-catalog.md): four million versions in etcd, and what each role keeps of them.
- [history](history.md): counting every run once, in tables that any control node may compact.
- [logs-in-the-bucket](logs-in-the-bucket.md): numbered batches in chains of segments, fenced without conditional writes.
- [fair-sharing](fair-sharing.md): one threshold, queue, bucket and share for every crate.
- [mappings](mappings.md): why the Kafka client is our own, and joins no group.
- [booked-capacity](booked-capacity.md): bookings, and sandboxes beyond a function's limit.
- [schedules](schedules.md): where ticks' progress is kept, and the event source interface.
- [event-attempts](event-attempts.md): which failures use up an event's attempts, and what bounds the others.

**Isolation**

- [sandbox-processes](sandbox-processes.md): why every sandbox has an init of its own.
- [outbound-network](outbound-network.md): three ways to let a function connect out.
- [private-networks](private-networks.md): how a grant reaches running sandboxes, and how a withdrawal ends their connections.
- [tmp](tmp.md): a `/tmp` that is not the function's memory, and why it is not on a disk.
- [ordinary-programs](ordinary-programs.md): what refused calls return, and what the images lacked.
- [runtime-clients](runtime-clients.md): every difference between our bootstraps and AWS's clients.
- [extensions](extensions.md): telemetry, shutdown and internal extensions, at no cost to other functions' invokes.
- [unfinished-lines](unfinished-lines.md): joining each thread's printed lines in the worker.
- [calls-from-functions](calls-from-functions.md): letting a handler invoke other functions without giving it a key.
- [work-for-sandboxes](work-for-sandboxes.md): charging a tenant for the worker's time, memory and descriptors that its sandboxes use.
- [node-clones](node-clones.md): forking Node with its threads, and sharing its compiled code.
- [exact-node](exact-node.md): sharing the part of a Node import that is the same in every process.
- [first-invokes](first-invokes.md): what a Node clone's first invoke costs, and the pacing of prewarms.
- [young-generation](young-generation.md): why a Node clone keeps the young generation that its import grew.
- [later-forks](later-forks.md): the kinds of step that ended real imports' sharing.
- [class-archives](class-archives.md): AppCDS for each Java version.
- [sockets-and-threads](sockets-and-threads.md): cloning functions whose libraries connect or start threads during init.
- [exact-copies](exact-copies.md): cloning only what is known to be copied exactly, and what that costs.
- [repeated-ids](repeated-ids.md): libraries that keep random state, which every clone would inherit.
- [sealed-code](sealed-code.md): keeping a worker that is broken into from other tenants' code and logs.
- [revocation](revocation.md): refusing a revoked key at a front-end that can't hear of it.
- [signed-requests](signed-requests.md): why a captured request could be altered, and the one form that stops it.
- [control-plane-quotas](control-plane-quotas.md): one tenant's share of etcd, the catalog, the code store and control's CPU.
- [floods](floods.md): bounding what one client can cost a front-end.

**Running it**

- [tenant-deletion](tenant-deletion.md): why a deleted tenant leaves a tombstone.
- [upgrades](upgrades.md): two releases side by side.
- [one-home](one-home.md): what the design review's lists of hand-written code became, and what stays.
- [operating](operating.md): one way to run a cluster, on a laptop or a fleet.
- [deploy-surprises](deploy-surprises.md): ignored files, variables, canaries and rollbacks in the command line.
- [deploy-packages](deploy-packages.md): uv in place of a patched pip, and trying a version before it goes live.
- [console](console.md): live figures for 40,000 tenants, and signing in without a cookie.

**Checking it**

- [proof](proof.md): simulating and model-checking the protocol, and the bugs that were found.
- [adversary](adversary.md): a simulated tenant that acts at random, and the holes that it found in the one budget.
- [checker](checker.md): what the lab can know from outside, and second opinions on changed fault tests.
- [real-checkouts](real-checkouts.md): how the lab measures a sale with real packages, and what each figure leaves out.
- [audit](audit.md): failing real machines without commanding them, and where the outside check was itself wrong.
- [long-audit](long-audit.md): faults of over a minute and half-alive nodes, and why a planted violation was once missed.
- [random-damage](random-damage.md): twenty seeds of random damage to the NATS stores' disks, and to etcd's.
- [flaky-tests](flaky-tests.md): finding the tests that depend on luck, by pausing nodes under them.
- [emulated-runs](emulated-runs.md): testing cgroup v2 in an emulator with a slow clock, the kernel that locked up, and each run's failures.
- [fuzzing](fuzzing.md): each parser, what is asserted of it, and for how long it ran.
- [security-review](security-review.md): what a second model broke, and what is still open.
- [template-review](template-review.md): attacking templates and clones, and the lock that a tenant could hold.
- [audit-results](audit-results.md): the audit's results up to 7454c13.

## Bugs

One file for each: how it showed, its cause, its fix, its test, and what the fix cost.

**Open**

- [closed_files_locks_stay_counted](bugs/closed_files_locks_stay_counted.md): An open file's locks still count once it is closed
- [devices_are_shared_without_root](bugs/devices_are_shared_without_root.md): Without root, a lock on a device reaches other tenants
- [disguised_pinned_pages_pass_the_limit](bugs/disguised_pinned_pages_pass_the_limit.md): Pinned TCP pages that look like traffic pass a function's limit
- [frozen_machine_exceeds_limit](bugs/frozen_machine_exceeds_limit.md): A machine that is frozen with its clock can take a function over its limit
- [frozen_owner_serves_old_configuration](bugs/frozen_owner_serves_old_configuration.md): An owner that is frozen with its clock can answer from old configuration
- [load_that_looks_like_a_cut_moves_a_partition](bugs/load_that_looks_like_a_cut_moves_a_partition.md): Load that looks like a cut can keep a partition moving
- [kill_by_another_program_is_blamed_on_function](bugs/kill_by_another_program_is_blamed_on_function.md): A run that another program kills can count as the function's failure
- [long_calls_outlast_the_freeze](bugs/long_calls_outlast_the_freeze.md): On older kernels, long system calls outlast a kill
- [long_chain_is_stopped_early](bugs/long_chain_is_stopped_early.md): A chain through over 1,000 functions can be stopped before any has run 16 times
- [long_runs_keep_borrowed_seats](bugs/long_runs_keep_borrowed_seats.md): Long runs keep a neighbour from its share of seats
- [memory_is_overcommitted](bugs/memory_is_overcommitted.md): On a worker that has run out of memory, a tenant can still lose runs for another's growth
- [moving_tenant_gets_503](bugs/moving_tenant_gets_503.md): A tenant that is moving can get 503
- [read_locks_are_seen_by_other_tenants](bugs/read_locks_are_seen_by_other_tenants.md): A read lock on a runtime's file can be seen by another tenant
- [refusals_take_no_turns](bugs/refusals_take_no_turns.md): Refusing one tenant on thousands of connections can fail others
- [restarted_worker_waits_for_etcd](bugs/restarted_worker_waits_for_etcd.md): A worker that restarts while etcd is down is not admitted
- [several_hogs_leave_little_disk](bugs/several_hogs_leave_little_disk.md): Several tenants' long runs can leave a neighbour less than its share of the disk for code
- [signal_interrupts_static_programs](bugs/signal_interrupts_static_programs.md): In a static program, a signal can interrupt a call that does not wait
- [starved_machine_fails_invokes](bugs/starved_machine_fails_invokes.md): On a starved machine, invokes fail and answers come late
- [stopped_frontend_answers_late](bugs/stopped_frontend_answers_late.md): A front-end that is stopped answers only when it wakes
- [takeover_waits_for_neighbours_backlog](bugs/takeover_waits_for_neighbours_backlog.md): After a takeover, queued events wait for a neighbour's backlog to be read
- [two_tenants_take_all_pids](bugs/two_tenants_take_all_pids.md): Tenants that grow in the same moment can take all of the pids that tenants share
- [vanished_host_holds_its_slots](bugs/vanished_host_holds_its_slots.md): A vanished host holds its slots until their timeouts

**Fixed, or found to be no bug**

- [abandoned_acquire_causes_false_429](bugs/abandoned_acquire_causes_false_429.md): A lease whose invoke was gone caused a 429
- [added_frontend_unknown_to_functions](bugs/added_frontend_unknown_to_functions.md): Functions could not call a front-end that was added later
- [alerts_silent_while_owner_is_cut_from_etcd](bugs/alerts_silent_while_owner_is_cut_from_etcd.md): No alert fired while an owner was cut off from etcd
- [answered_purge_lands_later](bugs/answered_purge_lands_later.md): A purge that had been answered deleted later dead letters
- [answers_differ_from_lambdas_clients](bugs/answers_differ_from_lambdas_clients.md): Three handlers answered otherwise than on Lambda's own clients
- [api_connections_use_up_workers_descriptors](bugs/api_connections_use_up_workers_descriptors.md): Connections to the API used up a worker's descriptors
- [backup_of_damaged_record_cannot_be_restored](bugs/backup_of_damaged_record_cannot_be_restored.md): A backup that was reported as saved could not be restored
- [burst_on_full_worker_loses_runs](bugs/burst_on_full_worker_loses_runs.md): A burst of cold starts lost runs on a worker that was full of idle sandboxes
- [busy_sandboxes_starve_their_tenants_next](bugs/busy_sandboxes_starve_their_tenants_next.md): A tenant's busy sandboxes starved the building of its next
- [byte_range_locks_escape_memory_limit](bugs/byte_range_locks_escape_memory_limit.md): Byte-range locks escaped the memory limit
- [cached_files_wedge_limited_worker](bugs/cached_files_wedge_limited_worker.md): A worker under a memory limit counted cached files as used
- [canary_makes_old_version_run_twice](bugs/canary_makes_old_version_run_twice.md): A canary made the old version run twice
- [cgroup_backlog_delays_restart](bugs/cgroup_backlog_delays_restart.md): On a crowded machine, vacated cgroups piled up and delayed a worker's restart
- [change_fails_while_etcd_makes_room](bugs/change_fails_while_etcd_makes_room.md): A change failed while a full etcd was being recovered
- [change_in_doubt_lands_after_its_read](bugs/change_in_doubt_lands_after_its_read.md): A change that was in doubt could land after it had been read back
- [client_context_is_altered](bugs/client_context_is_altered.md): A client context was altered on its way
- [clock_and_native_seeds_repeat](bugs/clock_and_native_seeds_repeat.md): A generator that was seeded from the clock, or by native code, repeated in clones
- [clone_cannot_write_its_sqlite](bugs/clone_cannot_write_its_sqlite.md): A clone could not write to its SQLite database
- [clone_differs_from_its_template](bugs/clone_differs_from_its_template.md): A clone had only an imitation of what its template had
- [clone_hangs_on_restarted_thread](bugs/clone_hangs_on_restarted_thread.md): A clone hung on a thread that a fork handler had started again
- [clones_die_and_never_fall_back](bugs/clones_die_and_never_fall_back.md): Clones died as they started, and their version never fell back
- [clones_repeat_a_childs_draw](bugs/clones_repeat_a_childs_draw.md): Clones repeated what a child process or a `Worker` drew at import
- [clones_repeat_sqlite_random](bugs/clones_repeat_sqlite_random.md): Clones repeated SQLite's random values
- [clones_repeat_unknown_draws](bugs/clones_repeat_unknown_draws.md): Clones repeated what unknown code drew at import
- [clones_repeat_uuid_v1](bugs/clones_repeat_uuid_v1.md): Clones repeated `uuid`'s `v1` IDs
- [clones_repeat_worker_random](bugs/clones_repeat_worker_random.md): A Node `Worker` was cloned, and repeated its random values
- [clones_resend_redis_commands](bugs/clones_resend_redis_commands.md): Clones sent a Redis command again
- [closed_output_hides_error](bugs/closed_output_hides_error.md): A Python handler that had closed its output lost its exception
- [cold_start_waits_on_worker_without_stores](bugs/cold_start_waits_on_worker_without_stores.md): A cold start waited on a worker without stores until its time was up
- [collection_and_restore_races](bugs/collection_and_restore_races.md): Three ways to lose code or a runtime, found by reading
- [commands_abort_on_full_output](bugs/commands_abort_on_full_output.md): Commands aborted when they could not print
- [commands_hang_on_paused_frontend](bugs/commands_hang_on_paused_frontend.md): Commands waited for ever on a frozen front-end
- [compile_cache_breaks_commented_import](bugs/compile_cache_breaks_commented_import.md): `import()` failed in a cached Node module if a comment came before its parenthesis
- [core_limit_can_be_lowered](bugs/core_limit_can_be_lowered.md): A function could lower its limit on core dumps
- [custom_runtime_reused_before_it_is_ready](bugs/custom_runtime_reused_before_it_is_ready.md): A custom runtime was given an event before it had asked for one
- [cut_off_frontend_keeps_url_settings](bugs/cut_off_frontend_keeps_url_settings.md): A front-end that was cut off from etcd served a URL by its old settings
- [cut_off_frontend_lets_loop_run](bugs/cut_off_frontend_lets_loop_run.md): A front-end that was cut off from etcd went on allowing recursion
- [cut_off_owner_keeps_its_partition](bugs/cut_off_owner_keeps_its_partition.md): An owner that was cut off from etcd or from a front-end stayed the owner
- [damaged_store_confirms_what_it_cannot_read](bugs/damaged_store_confirms_what_it_cannot_read.md): A damaged store confirmed writes that it could not read back
- [damaged_zip_is_never_repaired](bugs/damaged_zip_is_never_repaired.md): A zip with a zeroed sector was never repaired
- [dead_sandboxes_keep_unsent_bytes](bugs/dead_sandboxes_keep_unsent_bytes.md): Dead sandboxes kept their unsent bytes
- [deletion_is_slowed_by_its_rate](bugs/deletion_is_slowed_by_its_rate.md): Deleting a function that had versions was slowed while its tenant was over a rate
- [deploy_builds_with_strangers_tool](bugs/deploy_builds_with_strangers_tool.md): `deploy` built a package with a stranger's tool
- [deploy_drops_inherited_tsconfig](bugs/deploy_drops_inherited_tsconfig.md): `deploy` ignored the file that `tsconfig.json` extends
- [deploy_hangs_on_a_pipe](bugs/deploy_hangs_on_a_pipe.md): `deploy` hung on a named pipe
- [deploy_ignores_locked_version](bugs/deploy_ignores_locked_version.md): `deploy` ignored locked versions
- [deploy_installs_strangers_dependency](bugs/deploy_installs_strangers_dependency.md): `deploy` installed a stranger's package in place of a private dependency
- [deploy_installs_strangers_package](bugs/deploy_installs_strangers_package.md): `deploy` installed a stranger's package in place of a private one
- [deploy_packs_what_git_ignores](bugs/deploy_packs_what_git_ignores.md): `deploy` packed files that git ignores
- [deploy_puts_broken_code_live](bugs/deploy_puts_broken_code_live.md): `deploy` put code live whose import failed
- [deploy_refuses_empty_yarn_workspace](bugs/deploy_refuses_empty_yarn_workspace.md): `deploy` refused a Yarn workspace that has no dependencies
- [deploy_serves_private_code_publicly](bugs/deploy_serves_private_code_publicly.md): `deploy` served code that was meant for signed requests to anybody
- [deploy_ships_stale_javascript](bugs/deploy_ships_stale_javascript.md): `deploy` shipped an old `index.js` in place of `index.ts`
- [deploy_takes_code_from_shared_tmp](bugs/deploy_takes_code_from_shared_tmp.md): `deploy` took code from the shared temporary folder
- [device_locks_shared_between_sandboxes](bugs/device_locks_shared_between_sandboxes.md): Write locks on devices were shared between sandboxes
- [down_kills_runs_and_stops_nothing](bugs/down_kills_runs_and_stops_nothing.md): `down` killed runs, stopped nothing, and exited 0
- [download_bodies_bloat_frontend](bugs/download_bodies_bloat_frontend.md): Bodies of waiting downloads were held uncharged
- [drained_sick_worker_fails_others_cold_starts](bugs/drained_sick_worker_fails_others_cold_starts.md): A drained worker that reached no store failed other workers' cold starts
- [early_signal_misses_a_wait_for_a_lock](bugs/early_signal_misses_a_wait_for_a_lock.md): A signal that comes as a wait for a lock begins did not end it
- [eased_limits_on_refusals](bugs/eased_limits_on_refusals.md): Two tests had stopped bounding how long a refusal takes
- [empty_files_use_up_inodes](bugs/empty_files_use_up_inodes.md): Empty files used up the inodes of a worker's disk
- [empty_partition_never_gets_owner](bugs/empty_partition_never_gets_owner.md): An emptied partition never got an owner again
- [empty_store_hides_logs](bugs/empty_store_hides_logs.md): A store with a new disk hid lines from a read
- [etcd_scrub_reads_the_cache](bugs/etcd_scrub_reads_the_cache.md): etcd's scrub did not see decay on the disk, or a deleted database
- [event_checks_take_no_turns](bugs/event_checks_take_no_turns.md): A flood of events could queue without bound at an owner
- [event_outlives_its_maximum_age](bugs/event_outlives_its_maximum_age.md): After a change of dispatcher or a suspension, an event ran past its maximum age
- [event_that_outgrows_its_worker_runs_again](bugs/event_that_outgrows_its_worker_runs_again.md): An event that needed more memory than its worker has ran ten times
- [failed_grant_lands_after_its_removal](bugs/failed_grant_lands_after_its_removal.md): A grant that had failed opened a URL after its removal
- [fetched_seed_repeats_in_clones](bugs/fetched_seed_repeats_in_clones.md): A seed that can't be told from a setting repeats in clones
- [few_bytes_pin_megabytes](bugs/few_bytes_pin_megabytes.md): A few bytes kept megabytes in a front-end, uncharged
- [file_locks_shared_between_sandboxes](bugs/file_locks_shared_between_sandboxes.md): File locks were shared between sandboxes
- [filtered_read_misses_notices](bugs/filtered_read_misses_notices.md): A read with a filter, or of a quiet function, was not told of lost lines
- [finished_events_keep_disks_full](bugs/finished_events_keep_disks_full.md): Finished events behind a dead letter kept small disks full
- [flipped_key_deletes_code](bugs/flipped_key_deletes_code.md): One flipped bit in one etcd member deleted a function's code
- [flipped_revision_splits_etcd](bugs/flipped_revision_splits_etcd.md): A flipped revision made one etcd member skip a tenant's changes
- [flood_outruns_log_trim](bugs/flood_outruns_log_trim.md): Logs that outran trimming pushed out other tenants' lines
- [forged_exit_outlives_timeout](bugs/forged_exit_outlives_timeout.md): A forged exit let code outlive its timeout
- [forward_token_misses_a_trim](bugs/forward_token_misses_a_trim.md): A forward token is not told that its next lines were trimmed
- [forward_token_repeats_after_a_lost_disk](bugs/forward_token_repeats_after_a_lost_disk.md): GetLogEvents' forward token can repeat lines after a store has lost its disk
- [forward_token_repeats_after_a_missed_trim](bugs/forward_token_repeats_after_a_missed_trim.md): GetLogEvents' forward token repeated lines after a store had missed a trim
- [forward_token_skips_late_lines](bugs/forward_token_skips_late_lines.md): GetLogEvents' forward token skipped a batch that was stored after a newer one
- [frozen_frontend_blocks_uploads](bugs/frozen_frontend_blocks_uploads.md): A frozen front-end blocked uploads through the others
- [frozen_gate_fills_etcd](bugs/frozen_gate_fills_etcd.md): A node that froze at etcd's gate stopped the two sound members
- [frozen_worker_reported_as_timeout](bugs/frozen_worker_reported_as_timeout.md): A silent worker was reported as the function's timeout
- [full_disk_on_one_worker_stops_cold_starts](bugs/full_disk_on_one_worker_stops_cold_starts.md): One full disk failed nearly every cold start
- [full_disks_never_drain_with_destination](bugs/full_disks_never_drain_with_destination.md): Full stores never drained if the events had a destination
- [guide_waits_for_alert_that_has_not_fired](bugs/guide_waits_for_alert_that_has_not_fired.md): The guide waited for an alert that had not fired yet
- [half_cut_worker_starts_replaced_runtime](bugs/half_cut_worker_starts_replaced_runtime.md): A worker that is cut off in just the wrong way can start a replaced runtime
- [half_read_store_leaves_event_in_doubt](bugs/half_read_store_leaves_event_in_doubt.md): An event did not run if the store that first showed it died half read
- [hand_over_fails_invokes_while_worker_is_down](bugs/hand_over_fails_invokes_while_worker_is_down.md): `partition hand-over` failed invokes while a worker was down
- [hand_over_ignores_silent_host](bugs/hand_over_ignores_silent_host.md): `partition hand-over` moved a partition while a host was dead
- [held_invoke_lost_when_owner_returns](bugs/held_invoke_lost_when_owner_returns.md): A waiting invoke was lost when its partition left and came back
- [hiccup_uses_up_second_run](bugs/hiccup_uses_up_second_run.md): A pause of the worker used up an invoke's second run
- [hidden_dead_records_stop_the_queue](bugs/hidden_dead_records_stop_the_queue.md): Dead records that could not be listed or purged stopped a queue
- [hog_on_one_worker_gets_siblings_runs_killed](bugs/hog_on_one_worker_gets_siblings_runs_killed.md): A hog on one worker got runs on the machine's other workers killed
- [hog_on_one_worker_starves_its_siblings](bugs/hog_on_one_worker_starves_its_siblings.md): A hog on one worker got tenants on the machine's other workers refused
- [hold_down_refuses_cut_off_owners_partition](bugs/hold_down_refuses_cut_off_owners_partition.md): A node that had just lost a partition refused even a cut-off owner's
- [huge_run_evicts_neighbours_templates](bugs/huge_run_evicts_neighbours_templates.md): One huge run evicted a neighbour's template for a minute
- [idle_nats_holds_too_much_memory](bugs/idle_nats_holds_too_much_memory.md): An idle NATS server held more memory than the audit allows
- [idle_sandboxes_burn_cpu](bugs/idle_sandboxes_burn_cpu.md): A frozen sandbox kept the kernel sending probes
- [idle_template_init_burns_cpu](bugs/idle_template_init_burns_cpu.md): An idle template kept its init busy
- [idle_vanished_host_blocks_next_owner](bugs/idle_vanished_host_blocks_next_owner.md): A host that vanished without runs was charged by the next owner
- [indirect_clock_seeds_repeat](bugs/indirect_clock_seeds_repeat.md): A seed from something that follows the clock repeated in clones
- [init_is_visible_on_old_kernels](bugs/init_is_visible_on_old_kernels.md): Before Linux 6.4, a sandbox could see that `/proc/1` exists
- [invoke_json_alters_numbers](bugs/invoke_json_alters_numbers.md): `invoke --json` altered numbers
- [large_event_is_cut_off](bugs/large_event_is_cut_off.md): A large queued event was cut off on its way into its sandbox
- [invoke_starts_after_its_answer](bugs/invoke_starts_after_its_answer.md): An invoke began after its caller had been answered
- [ioredis_fails_in_clones](bugs/ioredis_fails_in_clones.md): `ioredis` failed in clones
- [java_bootstrap_alters_settings](bugs/java_bootstrap_alters_settings.md): Java's start script altered the function's settings
- [java_deep_exception_is_lost](bugs/java_deep_exception_is_lost.md): A deep Java exception was reported as an exit
- [key_rotate_locks_tenant_out](bugs/key_rotate_locks_tenant_out.md): `key rotate` revoked the old key without having shown the new one
- [killed_template_build_fails_version](bugs/killed_template_build_fails_version.md): A killed build failed a sound version
- [large_flood_fails_neighbours](bugs/large_flood_fails_neighbours.md): The promises page said that a large flood breaks promise 10
- [large_refused_call_gets_500](bugs/large_refused_call_gets_500.md): A large call that was refused could get 500
- [late_build_tools_are_not_checked](bugs/late_build_tools_are_not_checked.md): `deploy` did not check a tool that a build asks for as it runs
- [late_bytecode_drops_templates](bugs/late_bytecode_drops_templates.md): Bytecode that came during a sale took its templates away
- [listed_name_finds_no_dead_letters](bugs/listed_name_finds_no_dead_letters.md): Dead letters were not found by the name under which they were listed
- [log_pages_overlap_in_time](bugs/log_pages_overlap_in_time.md): A log's lines stepped back in time between two pages
- [log_pages_repeat_lines_after_a_stall](bugs/log_pages_repeat_lines_after_a_stall.md): After the stores had stalled, paging through a log gave lines twice
- [log_trim_deletes_far_below_quota](bugs/log_trim_deletes_far_below_quota.md): Logs were trimmed far below their quota
- [log_trim_deletes_most_of_the_quota](bugs/log_trim_deletes_most_of_the_quota.md): Passing the log quota deleted most of a log
- [logs_follow_skips_late_lines](bugs/logs_follow_skips_late_lines.md): Following a log skipped lines that were delivered late
- [logs_lost_when_stores_are_replaced](bugs/logs_lost_when_stores_are_replaced.md): Replacing the stores' disks one at a time lost all logs
- [logs_skip_lines_when_clocks_differ](bugs/logs_skip_lines_when_clocks_differ.md): Reading logs skipped lines when clocks differed
- [long_follow_skips_resent_lines](bugs/long_follow_skips_resent_lines.md): After 250,000 lines, following a log skipped a batch that was sent again late
- [long_log_line_loses_characters](bugs/long_log_line_loses_characters.md): A long log line lost characters
- [long_loop_is_never_stopped](bugs/long_loop_is_never_stopped.md): A loop through more than 24 functions was never stopped
- [lost_page_passes_gate](bugs/lost_page_passes_gate.md): A write that one etcd disk dropped deleted a layer's code
- [lowered_retries_still_retry](bugs/lowered_retries_still_retry.md): An event was retried after its retries had been turned off
- [machines_oom_kill_is_blamed_on_function](bugs/machines_oom_kill_is_blamed_on_function.md): A kill by the machine was blamed on the function
- [many_logs_are_cut_below_their_floor](bugs/many_logs_are_cut_below_their_floor.md): With very many tenants, logs were cut below the 256 KiB that they are promised
- [more_seeds_repeat_in_clones](bugs/more_seeds_repeat_in_clones.md): Seeds from seven more routes repeated in clones
- [moved_node_leaves_its_secrets](bugs/moved_node_leaves_its_secrets.md): A node that was moved left its secrets behind
- [moved_reservation_escapes_tenant_limit](bugs/moved_reservation_escapes_tenant_limit.md): An account's limit could be passed by moving a reservation
- [neighbours_clones_get_busy_tenant_penalized](bugs/neighbours_clones_get_busy_tenant_penalized.md): Any tenant could bring the CPU penalty down on another
- [new_destination_gets_no_record](bugs/new_destination_gets_no_record.md): A destination that had been acknowledged got no record
- [new_tenant_put_in_empty_partition](bugs/new_tenant_put_in_empty_partition.md): New tenants were put into a partition without hosts
- [no_alert_for_unrepaired_etcd](bugs/no_alert_for_unrepaired_etcd.md): No alert for an etcd member that stayed damaged, or was not being scrubbed
- [no_content_breaks_http2](bugs/no_content_breaks_http2.md): A 204 with a body broke HTTP/2
- [no_page_when_every_frontend_is_down](bugs/no_page_when_every_frontend_is_down.md): Nobody was paged when every front-end was down
- [node_callback_error_reported_as_success](bugs/node_callback_error_reported_as_success.md): A Node handler's error was reported as a success
- [node_cannot_list_interfaces](bugs/node_cannot_list_interfaces.md): Node's `os.networkInterfaces()` threw
- [node_ignores_versioned_layer](bugs/node_ignores_versioned_layer.md): Node ignored a layer's versioned folder
- [node_internal_extension_hangs](bugs/node_internal_extension_hangs.md): An extension inside Node's own process hung every invoke
- [node_invoke_starts_on_stale_state](bugs/node_invoke_starts_on_stale_state.md): A Node invoke began before its event loop had caught up
- [node_options_clash_with_the_platform](bugs/node_options_clash_with_the_platform.md): Some flags in `NODE_OPTIONS` broke a function or its template
- [node_output_given_to_next_invoke](bugs/node_output_given_to_next_invoke.md): A Node handler's output was given to the next invoke
- [node_path_hides_layer_from_children](bugs/node_path_hides_layer_from_children.md): A folder on `NODE_PATH` hides a layer's package from a `Worker` or a child process
- [node_path_hides_layers_package](bugs/node_path_hides_layers_package.md): A folder on `NODE_PATH` hid all of a layer's package of the same name
- [node_path_hides_versioned_layer](bugs/node_path_hides_versioned_layer.md): A `NODE_PATH` of the function's own hid a layer's folder for one version of Node
- [node_trace_has_runtime_frames](bugs/node_trace_has_runtime_frames.md): A Node error's trace had the bootstrap's frames
- [old_disk_with_bootstrap_permit_votes](bugs/old_disk_with_bootstrap_permit_votes.md): An etcd disk from the day of installation voted
- [old_machine_evicts_its_replacement](bugs/old_machine_evicts_its_replacement.md): A machine that had been replaced removed its replacement from etcd
- [old_oom_kill_is_blamed_for_later_death](bugs/old_oom_kill_is_blamed_for_later_death.md): An old OOM kill was blamed for a later death
- [one_tenant_erases_all_logs](bugs/one_tenant_erases_all_logs.md): One tenant's log pushed out everyone else's
- [own_generator_repeats_unwarned](bugs/own_generator_repeats_unwarned.md): A generator of the function's own repeated in clones
- [parallel_uploads_are_refused](bugs/parallel_uploads_are_refused.md): Uploads at the same moment were refused when the stores' disks fell behind
- [partial_ofd_lock_is_refused](bugs/partial_ofd_lock_is_refused.md): An open file could not lock part of itself
- [paused_dispatcher_undoes_redrive](bugs/paused_dispatcher_undoes_redrive.md): A dispatcher that woke from a pause undid a redrive
- [paused_frontend_runs_expired_invoke](bugs/paused_frontend_runs_expired_invoke.md): A front-end that woke ran invokes whose deadlines had long passed
- [paused_worker_starts_replaced_runtime](bugs/paused_worker_starts_replaced_runtime.md): A worker that had been paused started a replaced runtime
- [payloads_get_neighbours_run_killed](bugs/payloads_get_neighbours_run_killed.md): A tenant's payloads got a neighbour's run killed
- [payloads_or_templates_get_steady_run_killed](bugs/payloads_or_templates_get_steady_run_killed.md): A neighbour's payloads or templates got a steady run killed
- [penalty_can_hit_honest_tenant](bugs/penalty_can_hit_honest_tenant.md): The CPU penalty can hit an honest tenant, and does not always save a sale
- [plain_clone_imports_wrong_module](bugs/plain_clone_imports_wrong_module.md): A clone without `SnapStart` imported the wrong module
- [policy_changed_under_a_run](bugs/policy_changed_under_a_run.md): Event settings that changed during a run were ignored when it ended
- [preloaded_code_repeats_ids](bugs/preloaded_code_repeats_ids.md): Code that Node preloaded repeated its IDs in clones
- [priming_keeps_a_seed](bugs/priming_keeps_a_seed.md): A seed that a priming call kept repeated in clones
- [priming_work_runs_in_clones](bugs/priming_work_runs_in_clones.md): Clones carried out work that priming had left
- [provisioned_sandboxes_counted_twice](bugs/provisioned_sandboxes_counted_twice.md): Two configurations counted the same provisioned sandboxes
- [purge_ignores_its_query](bugs/purge_ignores_its_query.md): A purge with a query string deleted every dead letter
- [python314_clone_frees_live_values](bugs/python314_clone_frees_live_values.md): A Python 3.14 clone freed values that were still in use
- [python_ignores_pth_files](bugs/python_ignores_pth_files.md): Python ignored `.pth` files and `sitecustomize`
- [python_result_altered](bugs/python_result_altered.md): A Python result was altered on its way out
- [queued_changes_get_their_errors_late](bugs/queued_changes_get_their_errors_late.md): One tenant's changes that waited in line got their errors late
- [quick_hog_gets_neighbours_oom_killed](bugs/quick_hog_gets_neighbours_oom_killed.md): A tenant that grew quickly got a neighbour's run killed
- [rate_refuses_parallel_deletions](bugs/rate_refuses_parallel_deletions.md): Being over a rate made parallel deletions fail
- [reads_starve_a_slow_change](bugs/reads_starve_a_slow_change.md): Any tenant's reads could starve a slow change
- [records_stuck_behind_direct_event](bugs/records_stuck_behind_direct_event.md): Records waited for ever behind an event that waited for them
- [recount_revokes_neighbours_leases](bugs/recount_revokes_neighbours_leases.md): One tenant's recount revoked another's leases
- [recreated_function_reuses_versions](bugs/recreated_function_reuses_versions.md): A function used the version numbers of its deleted namesake
- [refill_reads_every_log_nine_times](bugs/refill_reads_every_log_nine_times.md): Refilling a store took longer and longer, and over a minute on a starved machine
- [rejoin_leaves_one_etcd_disk](bugs/rejoin_leaves_one_etcd_disk.md): A crash during a rejoin, with one disk lost, stopped etcd for good
- [rejoined_etcd_is_ready_too_early](bugs/rejoined_etcd_is_ready_too_early.md): An etcd member that had rejoined said that it was ready before it served clients
- [repair_copies_expired_lines](bugs/repair_copies_expired_lines.md): Repair copied expired log lines back
- [repaired_code_is_not_kept](bugs/repaired_code_is_not_kept.md): Code that was copied to a damaged store was not kept
- [repaired_log_is_cut_at_next_restart](bugs/repaired_log_is_cut_at_next_restart.md): A repaired event log was cut at the next restart
- [repeated_request_for_an_event_is_refused](bugs/repeated_request_for_an_event_is_refused.md): A runtime that asked again for its next event was refused
- [repeated_restore_undoes_changes](bugs/repeated_restore_undoes_changes.md): Repeating a restore undid acknowledged changes
- [reservations_escape_account_limit](bugs/reservations_escape_account_limit.md): An account with a limit of 5 had 40 runs at once
- [restarted_frontend_waits_for_etcd](bugs/restarted_frontend_waits_for_etcd.md): A front-end that restarted while etcd was down served nothing
- [restarted_nats_has_no_companion](bugs/restarted_nats_has_no_companion.md): A NATS node that was restarted could run without its companion
- [restore_revives_revoked_operator_key](bugs/restore_revives_revoked_operator_key.md): A restore brought back a revoked operator's key
- [retired_worker_keeps_partition_flapping](bugs/retired_worker_keeps_partition_flapping.md): A retired worker that ran again deposed every owner
- [retried_delete_gets_404_too_soon](bugs/retried_delete_gets_404_too_soon.md): A repeated deletion got 404 while the function still ran
- [revoked_key_reads_through_cut_off_nodes](bugs/revoked_key_reads_through_cut_off_nodes.md): A revoked key could read logs and dead letters through nodes that were cut off
- [revoked_operator_key_reads_status](bugs/revoked_operator_key_reads_status.md): An operator's revoked key read the status through nodes that were cut off
- [revoked_operator_key_still_changes](bugs/revoked_operator_key_still_changes.md): A revoked operator's calls went on being saved
- [rewrapped_output_given_to_later_invoke](bugs/rewrapped_output_given_to_later_invoke.md): What Python printed to a stream of its own was logged under a later request
- [rollback_retry_goes_back_twice](bugs/rollback_retry_goes_back_twice.md): `rollback` asked for another try, which went back twice
- [rollback_to_latest_keeps_bad_code](bugs/rollback_to_latest_keeps_bad_code.md): A rollback to `$LATEST` kept the bad code live
- [rolling_restart_spreads_etcd_damage](bugs/rolling_restart_spreads_etcd_damage.md): Restarting etcd's members in turn spread the leader's damage to all three
- [rot_under_the_cache_is_never_mended](bugs/rot_under_the_cache_is_never_mended.md): Damage beneath the page cache was found for ever and never mended
- [running_code_outgrows_the_disk](bugs/running_code_outgrows_the_disk.md): Code that long runs kept outgrew a disk of twice the cache
- [running_store_drops_events_unnoticed](bugs/running_store_drops_events_unnoticed.md): A running store dropped events, and nobody noticed
- [sandbox_outlives_its_keep_alive](bugs/sandbox_outlives_its_keep_alive.md): Sandboxes outlived their keep-alive
- [saved_change_is_answered_429](bugs/saved_change_is_answered_429.md): A change that was saved could be answered with 429
- [saved_revocation_is_called_unchanged](bugs/saved_revocation_is_called_unchanged.md): A revocation that was saved could be answered "nothing was changed"
- [shared_folder_adopts_strangers_key](bugs/shared_folder_adopts_strangers_key.md): A key that a stranger planted became the operator's
- [signal_ends_wait_for_lock](bugs/signal_ends_wait_for_lock.md): A signal ended a wait for a lock in spite of `SA_RESTART`
- [signal_interrupts_flock](bugs/signal_interrupts_flock.md): A signal could interrupt a `flock` that does not wait
- [simulator_seeds](bugs/simulator_seeds.md): Six seeds of the simulator failed
- [sleeping_runs_keep_neighbours_code_out](bugs/sleeping_runs_keep_neighbours_code_out.md): Sleeping runs kept a neighbour from loading code
- [sleeping_runs_take_neighbours_cpu](bugs/sleeping_runs_take_neighbours_cpu.md): Runs that only slept took a neighbour's CPU
- [slow_cgroup_lock_kills_every_sandbox](bugs/slow_cgroup_lock_kills_every_sandbox.md): One timeout behind a busy cgroup lock killed every sandbox
- [slow_clock_expires_fresh_event](bugs/slow_clock_expires_fresh_event.md): A front-end's slow clock made a fresh event expire
- [slow_restore_loses_code](bugs/slow_restore_loses_code.md): A slow restore reported success with code missing
- [slow_trim_deletes_newer_lines](bugs/slow_trim_deletes_newer_lines.md): On a slow store, trimming deleted a log's newer lines and kept older ones
- [small_disks_cut_logs_below_their_floor](bugs/small_disks_cut_logs_below_their_floor.md): On disks that lack the room, logs are cut below their floor
- [small_json_bloats_control](bugs/small_json_bloats_control.md): 4 MB of JSON took 622 MB on a control node
- [small_limit_depends_on_one_worker](bugs/small_limit_depends_on_one_worker.md): A function with a small limit could depend on one worker
- [small_sockets_pass_tcp_limit](bugs/small_sockets_pass_tcp_limit.md): Many small sockets passed the limit on TCP buffers
- [small_tenants_growth_kills_large_run](bugs/small_tenants_growth_kills_large_run.md): A smaller tenant's growth got a large run killed
- [smaller_open_defects](bugs/smaller_open_defects.md): Smaller defects that a review of the fixes found
- [socket_errors_escape_memory_limit](bugs/socket_errors_escape_memory_limit.md): Queued ICMP errors escaped the memory limit
- [sockets_are_not_counted_without_root](bugs/sockets_are_not_counted_without_root.md): Without root, a sandbox's sockets could pass its memory limit
- [stale_revision_reopens_url](bugs/stale_revision_reopens_url.md): An outdated RevisionId reopened a URL
- [short_stalls_time_out_stream](bugs/short_stalls_time_out_stream.md): Many short stalls of a front-end can time a stream out
- [stalled_link_times_out_stream](bugs/stalled_link_times_out_stream.md): A stream that the platform held up was said to have timed out
- [stalled_uploads_fill_a_proxys_share](bugs/stalled_uploads_fill_a_proxys_share.md): Behind a load balancer, one stranger could get every tenant's larger calls refused
- [starved_inits_keep_a_worker_overloaded](bugs/starved_inits_keep_a_worker_overloaded.md): Starved inits kept a worker overloaded for good
- [status_and_doctor_report_health_falsely](bugs/status_and_doctor_report_health_falsely.md): `status` and `doctor` misreported nodes
- [stolen_frontend_writes_code](bugs/stolen_frontend_writes_code.md): A front-end that had been broken into could have a store write to any subject
- [stolen_worker_erases_logs](bugs/stolen_worker_erases_logs.md): A worker that was broken into could erase everyone's logs
- [stolen_worker_fills_log_store](bugs/stolen_worker_fills_log_store.md): A worker that has been broken into can keep the log store full
- [stopped_worker_blocks_next_owner](bugs/stopped_worker_blocks_next_owner.md): A worker that was stopped in the ordinary way blocked functions after the next takeover
- [stopped_worker_fails_a_finished_event](bugs/stopped_worker_fails_a_finished_event.md): A stopped worker failed an event that had finished
- [stopped_worker_gives_up_unseen_event](bugs/stopped_worker_gives_up_unseen_event.md): A stopped worker gave up an event that no handler saw
- [store_disk_grew_in_the_audit](bugs/store_disk_grew_in_the_audit.md): A store's disk grew all through the hour's audit
- [stranger_chooses_urls_host](bugs/stranger_chooses_urls_host.md): A stranger could choose the host that a handler was told
- [stranger_spends_url_owners_share](bugs/stranger_spends_url_owners_share.md): A caller of a public URL could use up its owner's memory
- [stranger_without_key_refuses_everyone](bugs/stranger_without_key_refuses_everyone.md): A stranger with no key could make a front-end refuse every tenant
- [streamed_body_is_read_as_a_response](bugs/streamed_body_is_read_as_a_response.md): A streamed document was obeyed as a response
- [successor_never_calls_again](bugs/successor_never_calls_again.md): A new owner whose call was lost never called again
- [survivor_of_restore_deletes_code](bugs/survivor_of_restore_deletes_code.md): A control node that slept through a restore deleted new code
- [tcp_fragments_pin_uncharged_pages](bugs/tcp_fragments_pin_uncharged_pages.md): Unread TCP bytes pinned pages that nobody was charged for
- [templates_use_up_workers_descriptors](bugs/templates_use_up_workers_descriptors.md): Templates used up a worker's descriptors
- [tenants_threads_abort_worker_in_container](bugs/tenants_threads_abort_worker_in_container.md): A tenant's threads aborted a worker in a container
- [timeout_test_assumed_no_stall](bugs/timeout_test_assumed_no_stall.md): A test of timeouts assumed that its thread never stalls
- [trim_after_repair_deletes_newest](bugs/trim_after_repair_deletes_newest.md): After a repair, trimming deleted a log's newest lines and kept its oldest
- [trim_between_pages_is_silent](bugs/trim_between_pages_is_silent.md): A trim between two pages left a hole in a read, and nothing said so
- [trust_peer_refuses_deadly_disk](bugs/trust_peer_refuses_deadly_disk.md): `trust-peer` refused a disk that etcd dies of, and advised `trust-disk`
- [two_tests_assumed_no_stall](bugs/two_tests_assumed_no_stall.md): Two tests of the sandbox assumed that their thread never stalls
- [udp_buffers_escape_memory_limit](bugs/udp_buffers_escape_memory_limit.md): Unfinished UDP datagrams escaped the memory limit
- [unaccepted_connections_escape_memory_limit](bugs/unaccepted_connections_escape_memory_limit.md): Unaccepted connections escaped the memory limit
- [unfinished_python_line_is_lost](bugs/unfinished_python_line_is_lost.md): Python's output that lacks a line break is lost if its run times out or dies
- [unfinished_uploads_refuse_everyone](bugs/unfinished_uploads_refuse_everyone.md): One address's small unfinished uploads made a front-end refuse every tenant
- [unpacking_takes_uncounted_memory](bugs/unpacking_takes_uncounted_memory.md): Unpacking zips of many files takes memory that is charged to no tenant
- [unread_pages_shut_public_urls](bugs/unread_pages_shut_public_urls.md): A dozen addresses could shut public URLs' larger pages
- [unread_results_refuse_everyone](bugs/unread_results_refuse_everyone.md): One tenant's unread results made a front-end refuse every tenant
- [unsent_lease_blocks_function](bugs/unsent_lease_blocks_function.md): A lease that was never sent blocked its function
- [unsigned_headers_bloat_frontend](bugs/unsigned_headers_bloat_frontend.md): Unsigned headers took twenty times the memory that they were charged
- [untried_version_without_room_goes_live](bugs/untried_version_without_room_goes_live.md): A version that had no room for its template went live untried
- [unused_trust_permit_starts_damaged_disk](bugs/unused_trust_permit_starts_damaged_disk.md): A forgotten `trust-disk` started a damaged disk
- [up_deletes_users_credentials_folder](bugs/up_deletes_users_credentials_folder.md): `up` deleted a user's files
- [up_takes_over_operators_folder](bugs/up_takes_over_operators_folder.md): `up` took over an operator's folder
- [up_with_fewer_workers_never_serves](bugs/up_with_fewer_workers_never_serves.md): A cluster that was started with fewer workers never served
- [upgrade_cannot_open_cluster_folder](bugs/upgrade_cannot_open_cluster_folder.md): A folder from 7415300 could not be opened
- [url_body_sent_as_json_text](bugs/url_body_sent_as_json_text.md): A URL sent a result's JSON text as its body
- [url_response_headers_bloat_frontend](bugs/url_response_headers_bloat_frontend.md): A URL's 16 KB of headers could become 15 MB, uncharged
- [vacated_cgroups_outlast_the_load](bugs/vacated_cgroups_outlast_the_load.md): Vacated cgroups outlasted the load by minutes
- [version_without_template_stays_pending](bugs/version_without_template_stays_pending.md): Beyond its tenant's share of templates, a SnapStart version stayed `Pending`
- [waking_worker_deposes_owner](bugs/waking_worker_deposes_owner.md): A worker that woke from a pause deposed a healthy owner
- [watched_socket_stalls_worker](bugs/watched_socket_stalls_worker.md): A much-watched socket stalled the worker
- [worker_without_stores_starts_replaced_runtime](bugs/worker_without_stores_starts_replaced_runtime.md): A worker that came back while the stores were down started a replaced runtime
- [worker_without_stores_stops_cold_starts](bugs/worker_without_stores_stops_cold_starts.md): One worker that reached no store failed every cold start
- [zip_takes_controls_memory](bugs/zip_takes_controls_memory.md): A legal zip took 14 times its size of a control node's memory
- [zips_being_fetched_fill_the_disk](bugs/zips_being_fetched_fill_the_disk.md): Zips that were being fetched filled a small disk for code
