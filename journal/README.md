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

- [where-time-goes](where-time-goes.md): the full sale beside the hardware's limit, stage by stage and machine by machine.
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
- [withheld-time](withheld-time.md): one judge of how a run ended, waits for a core or memory, and the bound on free CPU.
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
- [admission](admission.md): beginning only the runs that have cores, and the designs that lost.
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
- [usage-replica](usage-replica.md): how a worker's last counts outlast its disk, without sixty times the rows.
- [logs-in-the-bucket](logs-in-the-bucket.md): numbered batches in chains of segments, fenced without conditional writes.
- [fair-sharing](fair-sharing.md): one threshold, queue, bucket and share for every crate.
- [mappings](mappings.md): why the Kafka client is our own, and joins no group.
- [booked-capacity](booked-capacity.md): bookings, and sandboxes beyond a function's limit.
- [schedules](schedules.md): where ticks' progress is kept, and the event source interface.
- [event-attempts](event-attempts.md): which failures use up an event's attempts, and what bounds the others.

**Isolation**

- [guard](guard.md): a guard that needs no memory, core or fork that it may not get.
- [cluster-cgroup](cluster-cgroup.md): the CPU weight of a cluster that runs without systemd.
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
- [test-time](test-time.md): where the tests' time goes, and why their stages do not overlap.
- [flaky-tests](flaky-tests.md): finding the tests that depend on luck, by pausing nodes under them.
- [emulated-runs](emulated-runs.md): testing cgroup v2 in an emulator with a slow clock, the kernel that locked up, and each run's failures.
- [fuzzing](fuzzing.md): each parser, what is asserted of it, and for how long it ran.
- [security-review](security-review.md): what a second model broke, and what is still open.
- [template-review](template-review.md): attacking templates and clones, and the lock that a tenant could hold.
- [audit-results](audit-results.md): the audit's results up to 7454c13.

## Bugs

One file for each: how it showed, its cause, its fix, its test, and what the fix cost.

**Open**

- [backup_has_no_logs_or_events](bugs/backup_has_no_logs_or_events.md): A backup had no logs
- [booking_ignores_memory](bugs/booking_ignores_memory.md): A booking was confirmed with no check of workers' memory
- [brief_stall_gives_cold_start_or_503](bugs/brief_stall_gives_cold_start_or_503.md): A worker's brief stall gave a cold start beside provisioned sandboxes, and a 503 in place of a 429
- [bundle_rewrote_a_string](bugs/bundle_rewrote_a_string.md): A TypeScript string that held ` __name(` was rewritten
- [busy_worker_hides_a_timeout](bugs/busy_worker_hides_a_timeout.md): A busy worker reported a real timeout as `OutcomeUnknown`
- [clones_share_their_users_quotas](bugs/clones_share_their_users_quotas.md): One clone can use up its siblings' timers and pipe buffers
- [closed_files_locks_stay_counted](bugs/closed_files_locks_stay_counted.md): An open file's locks still counted once it was closed
- [deploy_puts_java_without_its_jar_live](bugs/deploy_puts_java_without_its_jar_live.md): A Java handler that can't be loaded went live
- [deploy_refuses_stamped_source](bugs/deploy_refuses_stamped_source.md): A generated TypeScript source that holds the time was always refused
- [devices_are_shared_without_root](bugs/devices_are_shared_without_root.md): Without root, a lock on a device reaches other tenants
- [disguised_pinned_pages_pass_the_limit](bugs/disguised_pinned_pages_pass_the_limit.md): Pinned TCP pages that look like traffic pass a function's limit
- [fetched_seed_repeats_in_clones](bugs/fetched_seed_repeats_in_clones.md): A seed that can't be told from a setting repeats in clones
- [frozen_machine_exceeds_limit](bugs/frozen_machine_exceeds_limit.md): A machine that is frozen with its clock can take a function over its limit
- [frozen_owner_serves_old_configuration](bugs/frozen_owner_serves_old_configuration.md): An owner that is frozen with its clock can answer from old configuration
- [install_scripts_lack_hidden_files](bugs/install_scripts_lack_hidden_files.md): A project's install script can't run a hidden file
- [kafka_record_holds_up_its_partition](bugs/kafka_record_holds_up_its_partition.md): A Kafka record that was too large for an invoke held up its partition
- [kernel_locks_are_shared](bugs/kernel_locks_are_shared.md): A tenant can slow others' starts through the kernel's locks
- [kill_by_another_program_is_blamed_on_function](bugs/kill_by_another_program_is_blamed_on_function.md): A run that another program kills can count as the function's failure
- [killed_node_loses_its_last_counts](bugs/killed_node_loses_its_last_counts.md): Partly open: a node that dies loses its last counts
- [large_events_never_run_on_slow_link](bugs/large_events_never_run_on_slow_link.md): Large events never ran on a slow link, and were sent again without end
- [large_images_take_all_loads](bugs/large_images_take_all_loads.md): Five tenants' large images took all of a small worker's loads
- [latest_skips_start_of_recreated_topic](bugs/latest_skips_start_of_recreated_topic.md): A `LATEST` mapping skipped the start of a topic that was made anew while it was not polling
- [limits_that_are_only_sampled](bugs/limits_that_are_only_sampled.md): Some of a sandbox's limits are only sampled
- [load_that_looks_like_a_cut_moves_a_partition](bugs/load_that_looks_like_a_cut_moves_a_partition.md): Load that looks like a cut can keep a partition moving
- [long_calls_outlast_the_freeze](bugs/long_calls_outlast_the_freeze.md): Long system calls outlast the freeze
- [long_chain_is_stopped_early](bugs/long_chain_is_stopped_early.md): A chain through over 1,000 functions can be stopped before any has run 16 times
- [long_runs_keep_borrowed_seats](bugs/long_runs_keep_borrowed_seats.md): Long runs keep a neighbour from its share of seats
- [lost_end_of_a_log_goes_unnoticed](bugs/lost_end_of_a_log_goes_unnoticed.md): Open: the loss of a log's end goes unnoticed while all who knew of it are gone
- [lost_zone_refuses_buyers](bugs/lost_zone_refuses_buyers.md): Losing a zone, or a worker and then the owner, failed other buyers too
- [many_workers_refuse_invokes](bugs/many_workers_refuse_invokes.md): With 1,000 worker processes, a region answered late and refused invokes
- [memory_is_overcommitted](bugs/memory_is_overcommitted.md): On a worker that has run out of memory, a tenant can still lose runs for another's growth
- [metrics_and_internal_names_are_readable](bugs/metrics_and_internal_names_are_readable.md): Metrics need no key, and functions resolve internal names
- [moving_tenant_gets_503](bugs/moving_tenant_gets_503.md): A tenant that is moving can get 503
- [old_images_cannot_open_their_output](bugs/old_images_cannot_open_their_output.md): Images with an old glibc, or none, could not open `/dev/stdout`
- [older_deploys_variable_looks_shared](bugs/older_deploys_variable_looks_shared.md): A variable that 0.4.0 deployed to one alias can be taken for a shared one
- [replacing_workers_makes_every_frontend_unready](bugs/replacing_workers_makes_every_frontend_unready.md): Replacing the workers made every front-end unready
- [scaling_in_then_owner_restart_stops_partition](bugs/scaling_in_then_owner_restart_stops_partition.md): A scale-in, and then the owner's restart, stopped a partition
- [worker_at_reused_address_gets_no_invoke](bugs/worker_at_reused_address_gets_no_invoke.md): A new worker at a former worker's address got no invoke
- [commands_run_out_of_files_in_large_cluster](bugs/commands_run_out_of_files_in_large_cluster.md): `status` ran out of open files in a large cluster
- [removed_workers_slow_first_starts](bugs/removed_workers_slow_first_starts.md): Removed workers slowed first starts for good
- [removed_machines_stay_known](bugs/removed_machines_stay_known.md): A machine's removal or new address reaches other nodes only when they restart
- [handler_outlives_timeout_on_full_machine](bugs/handler_outlives_timeout_on_full_machine.md): On a machine that was short of memory, a function passed its limit
- [overrun_lease_kills_every_sandbox](bugs/overrun_lease_kills_every_sandbox.md): One overrun lease cost a worker every tenant's sandboxes
- [own_error_is_hidden_on_a_full_worker](bugs/own_error_is_hidden_on_a_full_worker.md): On a full worker with cgroup v1, a handler's own error becomes `OutcomeUnknown`
- [priming_work_runs_in_clones](bugs/priming_work_runs_in_clones.md): Clones carried out work that priming had left
- [read_locks_are_seen_by_other_tenants](bugs/read_locks_are_seen_by_other_tenants.md): A read lock on a runtime's file can be seen by another tenant
- [refusals_take_no_turns](bugs/refusals_take_no_turns.md): Refusing one tenant on thousands of connections can fail others
- [restarted_worker_waits_for_etcd](bugs/restarted_worker_waits_for_etcd.md): A worker that restarts while etcd is down is not admitted
- [run_begins_after_its_caller_was_answered](bugs/run_begins_after_its_caller_was_answered.md): A run began seconds after its caller was answered
- [script_sets_cookies_for_other_urls](bugs/script_sets_cookies_for_other_urls.md): A script on one tenant's URL can set cookies for another's
- [several_hogs_leave_little_disk](bugs/several_hogs_leave_little_disk.md): Several tenants' long runs can leave a neighbour less than its share of the disk for code
- [shared_connection_shares_its_queue](bugs/shared_connection_shares_its_queue.md): Tenants on one HTTP/2 connection share its queue
- [signal_interrupts_static_programs](bugs/signal_interrupts_static_programs.md): In a static program, a signal can interrupt a call that does not wait
- [signed_request_can_be_replayed](bugs/signed_request_can_be_replayed.md): A signed request can be replayed for five minutes
- [slow_fifo_batch_is_dead_lettered](bugs/slow_fifo_batch_is_dead_lettered.md): A FIFO batch that was slow to arrive was dead-lettered without a run
- [slow_starts_refuse_buyers](bugs/slow_starts_refuse_buyers.md): On slow cores, a hostile neighbour makes a sale refuse buyers
- [small_differences_of_clones](bugs/small_differences_of_clones.md): Small differences between clones and fresh processes
- [starved_machine_fails_invokes](bugs/starved_machine_fails_invokes.md): On a starved machine, invokes fail and answers come late
- [stolen_nodes_reach_too_far](bugs/stolen_nodes_reach_too_far.md): A node that is broken into reaches further than its work needs
- [stopped_frontend_answers_late](bugs/stopped_frontend_answers_late.md): A front-end that is stopped answers only when it wakes
- [streamed_body_is_read_as_a_response](bugs/streamed_body_is_read_as_a_response.md): A streamed document was obeyed as a response
- [takeover_waits_for_neighbours_backlog](bugs/takeover_waits_for_neighbours_backlog.md): After a takeover, queued events wait for a neighbour's backlog to be read
- [timeout_includes_cold_start](bugs/timeout_includes_cold_start.md): The timeout includes a cold start, where Lambda's does not
- [two_members_cannot_start_alone](bugs/two_members_cannot_start_alone.md): Once two of three etcd members have stopped, two can't start again
- [two_tenants_take_all_pids](bugs/two_tenants_take_all_pids.md): Tenants that grow in the same moment can take all of the pids that tenants share
- [unknown_role_may_invoke_everything](bugs/unknown_role_may_invoke_everything.md): A mistyped role gave more rights than the right one
- [unsent_lines_go_with_their_worker](bugs/unsent_lines_go_with_their_worker.md): A worker that lost its disk lost its unsent lines
- [upload_fails_on_busy_bucket](bugs/upload_fails_on_busy_bucket.md): An upload failed on a busy bucket, and waited long for a hung one
- [vanished_host_holds_its_slots](bugs/vanished_host_holds_its_slots.md): A vanished host holds its slots until their timeouts
- [worker_taints_debians_kernel](bugs/worker_taints_debians_kernel.md): A root worker taints Debian's kernel

**Fixed, or found to be no bug**

- [abandoned_acquire_causes_false_429](bugs/abandoned_acquire_causes_false_429.md): A lease whose invoke was gone caused a 429
- [added_frontend_unknown_to_functions](bugs/added_frontend_unknown_to_functions.md): Functions could not call a front-end that was added later
- [added_machine_is_open_to_functions](bugs/added_machine_is_open_to_functions.md): A machine that was added later was open to functions
- [added_runtime_has_other_files_than_its_image](bugs/added_runtime_has_other_files_than_its_image.md): `runtime add` kept files that its image deleted, and dropped some that it had
- [added_workers_counts_are_called_complete](bugs/added_workers_counts_are_called_complete.md): An added worker's missing counts were called complete
- [alerts_silent_while_owner_is_cut_from_etcd](bugs/alerts_silent_while_owner_is_cut_from_etcd.md): No alert fired while an owner was cut off from etcd
- [alias_move_failed_buyers](bugs/alias_move_failed_buyers.md): An alias move in mid-sale once failed 12% of buyers
- [answered_purge_lands_later](bugs/answered_purge_lands_later.md): A purge that had been answered deleted later dead letters
- [answers_differ_from_lambdas_clients](bugs/answers_differ_from_lambdas_clients.md): Three handlers answered otherwise than on Lambda's own clients
- [api_connections_use_up_workers_descriptors](bugs/api_connections_use_up_workers_descriptors.md): Connections to the API used up a worker's descriptors
- [at_timestamp_runs_earlier_records](bugs/at_timestamp_runs_earlier_records.md): `AT_TIMESTAMP` ran earlier records
- [backlog_over_slow_link_never_drains](bugs/backlog_over_slow_link_never_drains.md): Over a modest link a backlog never drained, or was dead-lettered unrun
- [backup_has_no_queued_events](bugs/backup_has_no_queued_events.md): A backup had no queued events or dead letters
- [backup_hides_lost_end_of_a_log](bugs/backup_hides_lost_end_of_a_log.md): A backup did not notice that the bucket had lost the end of a log
- [backup_of_damaged_record_cannot_be_restored](bugs/backup_of_damaged_record_cannot_be_restored.md): A backup that was reported as saved could not be restored
- [batch_overlaps_its_repeat_after_a_lost_link](bugs/batch_overlaps_its_repeat_after_a_lost_link.md): A batch still ran beside its repeat after a lost link, a reservation or a move
- [booking_never_ends_if_alias_is_on_latest](bugs/booking_never_ends_if_alias_is_on_latest.md): A booking's action was tried only once, and only with a published version
- [brief_slowdown_fails_deploy](bugs/brief_slowdown_fails_deploy.md): A moment of `SlowDown` failed a deploy
- [brief_sqs_error_reruns_whole_batch](bugs/brief_sqs_error_reruns_whole_batch.md): A brief SQS error made a whole batch run again
- [brokers_old_disk_skips_new_records](bugs/brokers_old_disk_skips_new_records.md): New records were skipped after a partition's log was replaced
- [bulk_edit_outgrows_a_transaction](bugs/bulk_edit_outgrows_a_transaction.md): Attaching bytecode, or activating versions, could outgrow a transaction
- [burst_on_full_worker_loses_runs](bugs/burst_on_full_worker_loses_runs.md): A burst of cold starts lost runs on a worker that was full of idle sandboxes
- [busy_mappings_dead_letter_unrun_messages](bugs/busy_mappings_dead_letter_unrun_messages.md): Beside an account's busy topics, its SQS messages were dead-lettered unrun
- [busy_sandboxes_starve_their_tenants_next](bugs/busy_sandboxes_starve_their_tenants_next.md): A tenant's busy sandboxes starved the building of its next
- [byte_range_locks_escape_memory_limit](bugs/byte_range_locks_escape_memory_limit.md): Byte-range locks escaped the memory limit
- [bytecode_bypasses_import_hook](bugs/bytecode_bypasses_import_hook.md): The platform's bytecode bypassed a loader that rewrites source
- [cached_code_gets_503_in_outage](bugs/cached_code_gets_503_in_outage.md): With the bucket down, code that a worker had got 503
- [cached_files_wedge_limited_worker](bugs/cached_files_wedge_limited_worker.md): A worker under a memory limit counted cached files as used
- [calls_fail_after_frontend_upgrade](bugs/calls_fail_after_frontend_upgrade.md): Functions' calls failed once a front-end was upgraded under a new worker
- [calls_go_to_cut_off_frontend](bugs/calls_go_to_cut_off_frontend.md): Functions' calls stayed with a front-end that could not serve them
- [canary_makes_old_version_run_twice](bugs/canary_makes_old_version_run_twice.md): A canary made the old version run twice
- [cgroup_backlog_delays_restart](bugs/cgroup_backlog_delays_restart.md): On a crowded machine, vacated cgroups piled up and delayed a worker's restart
- [change_fails_while_etcd_makes_room](bugs/change_fails_while_etcd_makes_room.md): A change failed while a full etcd was being recovered
- [change_in_doubt_lands_after_its_read](bugs/change_in_doubt_lands_after_its_read.md): A change that was in doubt could land after it had been read back
- [change_waits_on_a_dead_connection](bugs/change_waits_on_a_dead_connection.md): A change waited 15 s when only control had lost its connection
- [clean_copy_changes_a_packages_build](bugs/clean_copy_changes_a_packages_build.md): The clean copy changed what a local package's build gave
- [client_context_is_altered](bugs/client_context_is_altered.md): A client context was altered on its way
- [clock_ahead_takes_over_pull](bugs/clock_ahead_takes_over_pull.md): A control node whose clock was ahead took over a live pull
- [clock_and_native_seeds_repeat](bugs/clock_and_native_seeds_repeat.md): A generator that was seeded from the clock, or by native code, repeated in clones
- [clone_cannot_start_a_process_group](bugs/clone_cannot_start_a_process_group.md): `setsid` and `setpgrp` failed in a clone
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
- [cloudwatch_logs_answers_wrongly](bugs/cloudwatch_logs_answers_wrongly.md): Six wrong answers of CloudWatch Logs
- [cold_start_outlasts_hidden_message](bugs/cold_start_outlasts_hidden_message.md): A cold start outlasted its message's visibility
- [cold_start_waits_on_worker_without_stores](bugs/cold_start_waits_on_worker_without_stores.md): A cold start waited on a worker without stores until its time was up
- [collection_and_restore_races](bugs/collection_and_restore_races.md): Three ways to lose code or a runtime, found by reading
- [commands_abort_on_full_output](bugs/commands_abort_on_full_output.md): Commands aborted when they could not print
- [commands_hang_on_paused_frontend](bugs/commands_hang_on_paused_frontend.md): Commands waited for ever on a frozen front-end
- [compile_cache_breaks_commented_import](bugs/compile_cache_breaks_commented_import.md): `import()` failed in a cached Node module if a comment came before its parenthesis
- [compiling_ahead_runs_out_of_memory](bugs/compiling_ahead_runs_out_of_memory.md): Compiling ahead took a Node template over its memory
- [console_faults](bugs/console_faults.md): Seven faults of the console
- [console_shows_zeroes_for_unread_figures](bugs/console_shows_zeroes_for_unread_figures.md): The console showed zeroes and green badges for what it could not read
- [controls_orderly_restart_fails_changes](bugs/controls_orderly_restart_fails_changes.md): A control node's orderly restart failed the changes under way
- [core_limit_can_be_lowered](bugs/core_limit_can_be_lowered.md): A function could lower its limit on core dumps
- [cpu_share_test_needed_a_fast_client](bugs/cpu_share_test_needed_a_fast_client.md): The test of control's CPU shares needed a fast client
- [custom_runtime_reused_before_it_is_ready](bugs/custom_runtime_reused_before_it_is_ready.md): A custom runtime was given an event before it had asked for one
- [cut_off_dispatcher_deletes_by_old_filter](bugs/cut_off_dispatcher_deletes_by_old_filter.md): A dispatcher that was cut off from etcd deleted messages by a replaced filter
- [cut_off_dispatcher_repeats_a_second_of_events](bugs/cut_off_dispatcher_repeats_a_second_of_events.md): A dispatcher that was cut off from the stores had a second of events run twice
- [cut_off_frontend_denies_new_functions_secret](bugs/cut_off_frontend_denies_new_functions_secret.md): A front-end that was behind denied a new function its secret
- [cut_off_frontend_fails_others_functions](bugs/cut_off_frontend_fails_others_functions.md): One front-end that was cut off failed functions that the others could serve
- [cut_off_frontend_keeps_url_settings](bugs/cut_off_frontend_keeps_url_settings.md): A front-end that was cut off from etcd served a URL by its old settings
- [cut_off_frontend_lets_loop_run](bugs/cut_off_frontend_lets_loop_run.md): A front-end that was cut off from etcd went on allowing recursion
- [cut_off_owner_keeps_its_partition](bugs/cut_off_owner_keeps_its_partition.md): An owner that was cut off from etcd or from a front-end stayed the owner
- [cut_restore_dead_letters_messages](bugs/cut_restore_dead_letters_messages.md): Triggers ran half-restored tenants
- [damaged_code_is_found_too_late](bugs/damaged_code_is_found_too_late.md): Damage in the bucket was found only by the read that needed it
- [damaged_intake_stops_all_usage](bugs/damaged_intake_stops_all_usage.md): One damaged object of counts stopped everybody's usage
- [damaged_spool_discards_snapshots](bugs/damaged_spool_discards_snapshots.md): A damaged `unsent-counts` discarded two sound snapshots
- [damaged_store_confirms_what_it_cannot_read](bugs/damaged_store_confirms_what_it_cannot_read.md): A damaged store confirmed writes that it could not read back
- [damaged_subject_length_stops_a_repair](bugs/damaged_subject_length_stops_a_repair.md): One flipped bit in a store kept a dispatcher from using it
- [damaged_zip_is_never_repaired](bugs/damaged_zip_is_never_repaired.md): A zip with a zeroed sector was never repaired
- [dead_clones_mailbox_can_delay_worker](bugs/dead_clones_mailbox_can_delay_worker.md): A template could contend for a dead clone's mailbox while the worker unmapped it
- [dead_sandboxes_keep_unsent_bytes](bugs/dead_sandboxes_keep_unsent_bytes.md): Dead sandboxes kept their unsent bytes
- [deleted_functions_log_ends_in_404](bugs/deleted_functions_log_ends_in_404.md): A deleted function's log ended in 404
- [deleted_functions_name_takes_a_retention](bugs/deleted_functions_name_takes_a_retention.md): A deleted function's own group took a retention that kept nothing
- [deleted_layers_fill_the_quota](bugs/deleted_layers_fill_the_quota.md): Deleted layers filled an account's quota for good
- [deleted_log_groups_fill_the_quota](bugs/deleted_log_groups_fill_the_quota.md): Deleted log groups filled the quota
- [deleting_log_group_hides_anothers_lines](bugs/deleting_log_group_hides_anothers_lines.md): Deleting one log group hid another's lines
- [deletion_is_slowed_by_its_rate](bugs/deletion_is_slowed_by_its_rate.md): Deleting a function that had versions was slowed while its tenant was over a rate
- [deploy_builds_with_strangers_tool](bugs/deploy_builds_with_strangers_tool.md): `deploy` built a package with a stranger's tool
- [deploy_bundles_before_prepare_generates](bugs/deploy_bundles_before_prepare_generates.md): Stale generated TypeScript went live
- [deploy_does_not_mend_lost_zip](bugs/deploy_does_not_mend_lost_zip.md): Deploying a project again did not mend its lost zip
- [deploy_drops_inherited_tsconfig](bugs/deploy_drops_inherited_tsconfig.md): `deploy` ignored the file that `tsconfig.json` extends
- [deploy_fails_on_prepare_script](bugs/deploy_fails_on_prepare_script.md): A project with husky could not be deployed
- [deploy_hangs_on_a_pipe](bugs/deploy_hangs_on_a_pipe.md): `deploy` hung on a named pipe
- [deploy_hides_why_program_cannot_start](bugs/deploy_hides_why_program_cannot_start.md): The reason why a program can't be run was not logged
- [deploy_ignores_commit_in_pdm_lock](bugs/deploy_ignores_commit_in_pdm_lock.md): `deploy` ignored a lock
- [deploy_ignores_locked_version](bugs/deploy_ignores_locked_version.md): `deploy` ignored locked versions
- [deploy_ignores_request_for_node_modules](bugs/deploy_ignores_request_for_node_modules.md): `deploy` ignored `!node_modules`, and put code live without its packages
- [deploy_installs_strangers_dependency](bugs/deploy_installs_strangers_dependency.md): `deploy` installed a stranger's package in place of a private dependency
- [deploy_installs_strangers_package](bugs/deploy_installs_strangers_package.md): `deploy` installed a stranger's package in place of a private one
- [deploy_keeps_removed_role](bugs/deploy_keeps_removed_role.md): A role that was removed from the file stayed
- [deploy_key_blocks_others_log](bugs/deploy_key_blocks_others_log.md): A deploy key blocked reads of another function's log
- [deploy_packs_what_git_ignores](bugs/deploy_packs_what_git_ignores.md): `deploy` packed files that git ignores
- [deploy_puts_broken_code_live](bugs/deploy_puts_broken_code_live.md): `deploy` put code live whose import failed
- [deploy_refuses_empty_yarn_workspace](bugs/deploy_refuses_empty_yarn_workspace.md): `deploy` refused a Yarn workspace that has no dependencies
- [deploy_refuses_locks_that_agree](bugs/deploy_refuses_locks_that_agree.md): Locks that agree were refused
- [deploy_serves_private_code_publicly](bugs/deploy_serves_private_code_publicly.md): `deploy` served code that was meant for signed requests to anybody
- [deploy_ships_deleted_python_code](bugs/deploy_ships_deleted_python_code.md): `deploy` shipped Python code that was deleted
- [deploy_ships_ignored_file_beyond_a_link](bugs/deploy_ships_ignored_file_beyond_a_link.md): A file that git ignores was deployed if a link led to its folder
- [deploy_ships_ignored_files_of_own_package](bugs/deploy_ships_ignored_files_of_own_package.md): A Python package from a folder brought its ignored files along
- [deploy_ships_stale_go_or_java_build](bugs/deploy_ships_stale_go_or_java_build.md): An old Go program or Java jar was deployed in place of the edited code
- [deploy_ships_stale_javascript](bugs/deploy_ships_stale_javascript.md): `deploy` shipped an old `index.js` in place of `index.ts`
- [deploy_ships_stale_js_of_local_package](bugs/deploy_ships_stale_js_of_local_package.md): `deploy` shipped a stale script of a local package
- [deploy_ships_stale_npm_tarball](bugs/deploy_ships_stale_npm_tarball.md): `deploy` shipped an old tarball, or obeyed an old lock
- [deploy_ships_vendored_release](bugs/deploy_ships_vendored_release.md): `deploy` shipped the project's old copy of a package
- [deploy_skips_trial_beside_idle_sandboxes](bugs/deploy_skips_trial_beside_idle_sandboxes.md): On a full cluster, `deploy` skipped its trial
- [deploy_takes_code_from_shared_tmp](bugs/deploy_takes_code_from_shared_tmp.md): `deploy` took code from the shared temporary folder
- [destination_right_is_checked_only_when_set](bugs/destination_right_is_checked_only_when_set.md): The right to a destination was checked only when it was set
- [destinations_record_omits_large_payloads](bugs/destinations_record_omits_large_payloads.md): A destination's record left out a payload of over 1 MiB
- [device_locks_shared_between_sandboxes](bugs/device_locks_shared_between_sandboxes.md): Write locks on devices were shared between sandboxes
- [disabled_mapping_polls_on](bugs/disabled_mapping_polls_on.md): A mapping polled for a moment after it was disabled
- [disabled_mapping_undoes_offset_reset](bugs/disabled_mapping_undoes_offset_reset.md): A stopped mapping's last run undid a reset, or overlapped its successor
- [dotted_filter_deletes_every_message](bugs/dotted_filter_deletes_every_message.md): A filter with a dotted name deleted every message
- [down_kills_runs_and_stops_nothing](bugs/down_kills_runs_and_stops_nothing.md): `down` killed runs, stopped nothing, and exited 0
- [download_bodies_bloat_frontend](bugs/download_bodies_bloat_frontend.md): Bodies of waiting downloads were held uncharged
- [drained_sick_worker_fails_others_cold_starts](bugs/drained_sick_worker_fails_others_cold_starts.md): A drained worker that reached no store failed other workers' cold starts
- [drained_zone_gets_a_partition_again](bugs/drained_zone_gets_a_partition_again.md): Hand-overs gave a drained zone a partition again
- [draining_workers_cap_a_function_below_its_limit](bugs/draining_workers_cap_a_function_below_its_limit.md): A drain capped functions below their limits
- [dropped_one_time_tick_leaves_no_trace](bugs/dropped_one_time_tick_leaves_no_trace.md): A dropped tick left no lasting trace
- [earlier_alias_move_beats_later_one](bugs/earlier_alias_move_beats_later_one.md): Of two overlapping alias moves, the earlier stands
- [early_signal_misses_a_wait_for_a_lock](bugs/early_signal_misses_a_wait_for_a_lock.md): A signal that comes as a wait for a lock begins did not end it
- [eased_limits_on_refusals](bugs/eased_limits_on_refusals.md): Two tests had stopped bounding how long a refusal takes
- [empty_files_use_up_inodes](bugs/empty_files_use_up_inodes.md): Empty files used up the inodes of a worker's disk
- [empty_partition_never_gets_owner](bugs/empty_partition_never_gets_owner.md): An emptied partition never got an owner again
- [empty_store_hides_logs](bugs/empty_store_hides_logs.md): A store with a new disk hid lines from a read
- [enabled_mapping_undoes_offset_reset](bugs/enabled_mapping_undoes_offset_reset.md): An enabled mapping silently undid a reset of its offsets
- [etcd_scrub_reads_the_cache](bugs/etcd_scrub_reads_the_cache.md): etcd's scrub did not see decay on the disk, or a deleted database
- [event_checks_take_no_turns](bugs/event_checks_take_no_turns.md): A flood of events could queue without bound at an owner
- [event_outlives_its_maximum_age](bugs/event_outlives_its_maximum_age.md): After a change of dispatcher or a suspension, an event ran past its maximum age
- [event_rate_is_kept_by_each_frontend](bugs/event_rate_is_kept_by_each_frontend.md): A tenant that used many front-ends got the sum of their rates of events
- [event_that_outgrows_its_worker_runs_again](bugs/event_that_outgrows_its_worker_runs_again.md): An event that needed more memory than its worker has ran ten times
- [expiring_key_makes_lasting_key](bugs/expiring_key_makes_lasting_key.md): An expiring key made a lasting one
- [failed_deploy_hides_that_alias_moved](bugs/failed_deploy_hides_that_alias_moved.md): A failed deploy did not say that the alias had moved
- [failed_expiry_shows_false_loss](bugs/failed_expiry_shows_false_loss.md): A failed expiry showed a false loss
- [failed_grant_lands_after_its_removal](bugs/failed_grant_lands_after_its_removal.md): A grant that had failed opened a URL after its removal
- [failing_commits_are_shown_as_ok](bugs/failing_commits_are_shown_as_ok.md): While commits were refused, a new partition was never read
- [failing_topic_stops_other_mappings](bugs/failing_topic_stops_other_mappings.md): A failing topic's backlog stopped other mappings, and other tenants'
- [failure_target_cannot_change](bugs/failure_target_cannot_change.md): A failure target that was both `DeadLetterConfig` and `OnFailure` could not be changed
- [fast_successor_repeats_running_event](bugs/fast_successor_repeats_running_event.md): Stored times came from more than one clock
- [fencing_needs_fresh_listings](bugs/fencing_needs_fresh_listings.md): Fencing needs fresh listings, which the guide never asked for
- [few_bytes_pin_megabytes](bugs/few_bytes_pin_megabytes.md): A few bytes kept megabytes in a front-end, uncharged
- [file_locks_shared_between_sandboxes](bugs/file_locks_shared_between_sandboxes.md): File locks were shared between sandboxes
- [filter_deletes_matching_message](bugs/filter_deletes_matching_message.md): A filter deleted matching SQS messages that its parser refused
- [filtered_read_misses_notices](bugs/filtered_read_misses_notices.md): A read with a filter, or of a quiet function, was not told of lost lines
- [finished_events_keep_disks_full](bugs/finished_events_keep_disks_full.md): Finished events behind a dead letter kept small disks full
- [first_run_does_not_protect_its_template](bugs/first_run_does_not_protect_its_template.md): A version's first run did not protect its template from a larger tenant
- [flipped_key_deletes_code](bugs/flipped_key_deletes_code.md): One flipped bit in one etcd member deleted a function's code
- [flipped_revision_splits_etcd](bugs/flipped_revision_splits_etcd.md): A flipped revision made one etcd member skip a tenant's changes
- [flood_outruns_log_trim](bugs/flood_outruns_log_trim.md): Logs that outran trimming pushed out other tenants' lines
- [follow_ends_at_balancers_5xx](bugs/follow_ends_at_balancers_5xx.md): `logs --follow` ended at a load balancer's first error
- [follow_ends_when_answer_is_cut](bugs/follow_ends_when_answer_is_cut.md): `logs --follow` ended when an answer broke off
- [forged_exit_outlives_timeout](bugs/forged_exit_outlives_timeout.md): A forged exit let code outlive its timeout
- [forward_token_misses_a_trim](bugs/forward_token_misses_a_trim.md): A forward token is not told that its next lines were trimmed
- [forward_token_repeats_after_a_lost_disk](bugs/forward_token_repeats_after_a_lost_disk.md): GetLogEvents' forward token can repeat lines after a store has lost its disk
- [forward_token_repeats_after_a_missed_trim](bugs/forward_token_repeats_after_a_missed_trim.md): GetLogEvents' forward token repeated lines after a store had missed a trim
- [forward_token_skips_late_lines](bugs/forward_token_skips_late_lines.md): GetLogEvents' forward token skipped a batch that was stored after a newer one
- [frontend_threads_hold_one_connection](bugs/frontend_threads_hold_one_connection.md): A front-end with many threads held one connection on each
- [frozen_frontend_blocks_uploads](bugs/frozen_frontend_blocks_uploads.md): A frozen front-end blocked uploads through the others
- [frozen_gate_fills_etcd](bugs/frozen_gate_fills_etcd.md): A node that froze at etcd's gate stopped the two sound members
- [frozen_worker_reported_as_timeout](bugs/frozen_worker_reported_as_timeout.md): A silent worker was reported as the function's timeout
- [frozen_workers_caller_is_failed_early](bugs/frozen_workers_caller_is_failed_early.md): A worker that is paused for over 15 s loses results that are within their leases
- [full_backlog_drops_ticks](bugs/full_backlog_drops_ticks.md): A full backlog dropped a tick after five seconds
- [full_disk_on_one_worker_stops_cold_starts](bugs/full_disk_on_one_worker_stops_cold_starts.md): One full disk failed nearly every cold start
- [full_disks_never_drain_with_destination](bugs/full_disks_never_drain_with_destination.md): Full stores never drained if the events had a destination
- [full_frontend_gives_429](bugs/full_frontend_gives_429.md): A front-end that was short of memory gave 429 to a client within its limits
- [full_worker_blames_sound_init](bugs/full_worker_blames_sound_init.md): An init that failed for want of the worker's memory was blamed on the function
- [full_worker_breaks_sandboxs_output](bugs/full_worker_breaks_sandboxs_output.md): A moment without memory closed a sandbox's output for good
- [function_is_told_wrong_log_group](bugs/function_is_told_wrong_log_group.md): A function was not told the log group that it had chosen
- [go_deploy_drops_build_settings](bugs/go_deploy_drops_build_settings.md): A Go deploy dropped the user's build tags
- [granted_domain_is_taken_for_the_api](bugs/granted_domain_is_taken_for_the_api.md): A front-end that lagged etcd took a new domain's visitors for callers of the API
- [group_silently_lacks_former_writers_lines](bugs/group_silently_lacks_former_writers_lines.md): A log group lacked a former writer's lines once another function wrote to it
- [guide_waits_for_alert_that_has_not_fired](bugs/guide_waits_for_alert_that_has_not_fired.md): The guide waited for an alert that had not fired yet
- [half_cut_worker_starts_replaced_runtime](bugs/half_cut_worker_starts_replaced_runtime.md): A worker that is cut off in just the wrong way can start a replaced runtime
- [half_read_store_leaves_event_in_doubt](bugs/half_read_store_leaves_event_in_doubt.md): An event did not run if the store that first showed it died half read
- [hand_over_fails_invokes_while_worker_is_down](bugs/hand_over_fails_invokes_while_worker_is_down.md): `partition hand-over` failed invokes while a worker was down
- [hand_over_ignores_silent_host](bugs/hand_over_ignores_silent_host.md): `partition hand-over` moved a partition while a host was dead
- [hand_over_names_wrong_node_after_removal](bugs/hand_over_names_wrong_node_after_removal.md): `hand-over` named the wrong node after one had left the file
- [handlers_backoff_is_overwritten](bugs/handlers_backoff_is_overwritten.md): A mapping overwrote its handler's own back-off
- [held_invoke_lost_when_owner_returns](bugs/held_invoke_lost_when_owner_returns.md): A waiting invoke was lost when its partition left and came back
- [hiccup_uses_up_second_run](bugs/hiccup_uses_up_second_run.md): A pause of the worker used up an invoke's second run
- [hidden_dead_records_stop_the_queue](bugs/hidden_dead_records_stop_the_queue.md): Dead records that could not be listed or purged stopped a queue
- [history_calls_missing_minutes_complete](bugs/history_calls_missing_minutes_complete.md): History and usage called missing minutes complete
- [hog_on_one_worker_gets_siblings_runs_killed](bugs/hog_on_one_worker_gets_siblings_runs_killed.md): A hog on one worker got runs on the machine's other workers killed
- [hog_on_one_worker_starves_its_siblings](bugs/hog_on_one_worker_starves_its_siblings.md): A hog on one worker got tenants on the machine's other workers refused
- [hold_down_refuses_cut_off_owners_partition](bugs/hold_down_refuses_cut_off_owners_partition.md): A node that had just lost a partition refused even a cut-off owner's
- [huge_headers_get_a_reset](bugs/huge_headers_get_a_reset.md): A client with huge headers could get a reset in place of its 431
- [huge_run_evicts_neighbours_templates](bugs/huge_run_evicts_neighbours_templates.md): One huge run evicted a neighbour's template for a minute
- [hung_bucket_refuses_everyones_changes](bugs/hung_bucket_refuses_everyones_changes.md): With the bucket hung, dashboards got everybody's changes refused
- [idle_nats_holds_too_much_memory](bugs/idle_nats_holds_too_much_memory.md): An idle NATS server held more memory than the audit allows
- [idle_sandboxes_block_api_and_database](bugs/idle_sandboxes_block_api_and_database.md): After a burst, idle sandboxes cut their tenant off from the API and its database
- [idle_sandboxes_burn_cpu](bugs/idle_sandboxes_burn_cpu.md): A frozen sandbox kept the kernel sending probes
- [idle_template_init_burns_cpu](bugs/idle_template_init_burns_cpu.md): An idle template kept its init busy
- [idle_vanished_host_blocks_next_owner](bugs/idle_vanished_host_blocks_next_owner.md): A host that vanished without runs was charged by the next owner
- [ignoring_a_packages_folder_emptied_the_package](bugs/ignoring_a_packages_folder_emptied_the_package.md): Ignoring a Python package's folder emptied the package, and two ignored files still got through
- [image_loses_linked_folders](bugs/image_loses_linked_folders.md): An image silently lost a linked `/etc` or `/opt/extensions`, and sparse files
- [image_without_its_workdir_never_starts](bugs/image_without_its_workdir_never_starts.md): An image whose layers lack its `WORKDIR` never started
- [indirect_clock_seeds_repeat](bugs/indirect_clock_seeds_repeat.md): A seed from something that follows the clock repeated in clones
- [init_is_visible_on_old_kernels](bugs/init_is_visible_on_old_kernels.md): Before Linux 6.4, a sandbox could see that `/proc/1` exists
- [interrupted_event_expires](bugs/interrupted_event_expires.md): An event that its function had never failed expired after 255 interruptions
- [interrupted_first_up_strands_etcd](bugs/interrupted_first_up_strands_etcd.md): Ctrl-C during a new cluster's first `up` can leave it unable to start
- [invoke_json_alters_numbers](bugs/invoke_json_alters_numbers.md): `invoke --json` altered numbers
- [invoke_starts_after_its_answer](bugs/invoke_starts_after_its_answer.md): An invoke began after its caller had been answered
- [ioredis_fails_in_clones](bugs/ioredis_fails_in_clones.md): `ioredis` failed in clones
- [java_bootstrap_alters_settings](bugs/java_bootstrap_alters_settings.md): Java's start script altered the function's settings
- [java_cannot_ask_for_free_space](bugs/java_cannot_ask_for_free_space.md): Java could not ask for free space
- [java_deep_exception_is_lost](bugs/java_deep_exception_is_lost.md): A deep Java exception was reported as an exit
- [kafka_batch_overlaps_its_repeat](bugs/kafka_batch_overlaps_its_repeat.md): After a dispatcher was lost, a Kafka batch could overlap its own repeat
- [kafka_default_window_is_zero](bugs/kafka_default_window_is_zero.md): A Kafka mapping's default window was 0, where Lambda's is 500 ms
- [kafka_differences_that_lose_nothing](bugs/kafka_differences_that_lose_nothing.md): Three ways of Kafka mappings that were listed as wrong answers
- [kafka_header_bytes_are_unsigned](bugs/kafka_header_bytes_are_unsigned.md): Kafka's header bytes had the wrong sign
- [kafka_refuses_ordinary_certificates](bugs/kafka_refuses_ordinary_certificates.md): Certificates from plain `openssl` commands were refused
- [kept_names_broke_functions_sent_as_text](bugs/kept_names_broke_functions_sent_as_text.md): A helper named `sha256` broke TypeScript functions that are sent as text
- [key_rotate_locks_tenant_out](bugs/key_rotate_locks_tenant_out.md): `key rotate` revoked the old key without having shown the new one
- [killed_commands_cannot_be_repeated](bugs/killed_commands_cannot_be_repeated.md): Commands that were killed could not simply be run again
- [killed_template_build_fails_version](bugs/killed_template_build_fails_version.md): A killed build failed a sound version
- [killed_upload_leaves_file_for_ever](bugs/killed_upload_leaves_file_for_ever.md): A killed upload left its file for ever
- [lambdas_sqs_policy_never_polls](bugs/lambdas_sqs_policy_never_polls.md): Nothing was polled with Lambda's usual SQS policy
- [lanternfishignore_cannot_include_some_files](bugs/lanternfishignore_cannot_include_some_files.md): `!PATH` could not include a file from a folder that is left out
- [large_event_is_cut_off](bugs/large_event_is_cut_off.md): A large queued event was cut off on its way into its sandbox
- [large_flood_fails_neighbours](bugs/large_flood_fails_neighbours.md): The promises page said that a large flood breaks promise 10
- [large_headers_are_accepted](bugs/large_headers_are_accepted.md): Headers of over 64 KiB were accepted on a used connection
- [large_invokes_livelock_on_modest_link](bugs/large_invokes_livelock_on_modest_link.md): A burst of large invokes livelocked the link to a worker
- [large_record_escapes_json_filter](bugs/large_record_escapes_json_filter.md): A JSON record of over 64 KiB escaped a filter
- [large_refused_call_gets_500](bugs/large_refused_call_gets_500.md): A large call that was refused could get 500
- [last_lines_before_timeout_are_lost](bugs/last_lines_before_timeout_are_lost.md): Lines printed shortly before a deadline were lost, or went to the next caller
- [late_build_tools_are_not_checked](bugs/late_build_tools_are_not_checked.md): `deploy` did not check a tool that a build asks for as it runs
- [late_bytecode_drops_templates](bugs/late_bytecode_drops_templates.md): Bytecode that came during a sale took its templates away
- [late_role_misses_functions](bugs/late_role_misses_functions.md): A role that was created late reached only 32 functions
- [late_run_causes_429_after_its_timeout](bugs/late_run_causes_429_after_its_timeout.md): A client got 429 for a run that it had been told was over
- [latest_goes_by_timestamps_without_brokers](bugs/latest_goes_by_timestamps_without_brokers.md): `LATEST` went by timestamps if the brokers could not be asked at its creation
- [latest_skips_new_records](bugs/latest_skips_new_records.md): Kafka's `LATEST` skipped new records with old timestamps
- [latest_skips_records_if_one_broker_is_silent](bugs/latest_skips_records_if_one_broker_is_silent.md): `LATEST` went wrong beside a silent broker, or in a group with some offsets
- [limit_falls_below_provisioned](bugs/limit_falls_below_provisioned.md): `tenant limit` went below what is provisioned
- [limited_key_gets_role_it_chose](bugs/limited_key_gets_role_it_chose.md): A limited key got a role that only it had chosen
- [list_secrets_ignores_order_and_case](bugs/list_secrets_ignores_order_and_case.md): ListSecrets ignored order and case
- [listed_name_finds_no_dead_letters](bugs/listed_name_finds_no_dead_letters.md): Dead letters were not found by the name under which they were listed
- [listing_roles_bloats_control](bugs/listing_roles_bloats_control.md): One ListRoles took 337 MB
- [listing_secrets_stops_control](bugs/listing_secrets_stops_control.md): ListSecrets stopped a control node for all tenants
- [log_groups_retention_is_not_stored](bugs/log_groups_retention_is_not_stored.md): A log group's retention and deletion didn't change what was stored
- [log_pages_overlap_in_time](bugs/log_pages_overlap_in_time.md): A log's lines stepped back in time between two pages
- [log_pages_repeat_lines_after_a_stall](bugs/log_pages_repeat_lines_after_a_stall.md): After the stores had stalled, paging through a log gave lines twice
- [log_pattern_with_star_finds_nothing](bugs/log_pattern_with_star_finds_nothing.md): Valid log patterns silently found nothing
- [log_rate_is_kept_by_each_worker](bugs/log_rate_is_kept_by_each_worker.md): No bug: each worker keeps its own rate of logs
- [log_trim_deletes_far_below_quota](bugs/log_trim_deletes_far_below_quota.md): Logs were trimmed far below their quota
- [log_trim_deletes_most_of_the_quota](bugs/log_trim_deletes_most_of_the_quota.md): Passing the log quota deleted most of a log
- [logs_follow_skips_late_lines](bugs/logs_follow_skips_late_lines.md): Following a log skipped lines that were delivered late
- [logs_lost_when_stores_are_replaced](bugs/logs_lost_when_stores_are_replaced.md): Replacing the stores' disks one at a time lost all logs
- [logs_since_ago_prints_nothing](bugs/logs_since_ago_prints_nothing.md): `--since "10 minutes ago"` printed nothing
- [logs_skip_lines_when_clocks_differ](bugs/logs_skip_lines_when_clocks_differ.md): Reading logs skipped lines when clocks differed
- [long_follow_skips_resent_lines](bugs/long_follow_skips_resent_lines.md): After 250,000 lines, following a log skipped a batch that was sent again late
- [long_log_line_loses_characters](bugs/long_log_line_loses_characters.md): A long log line lost characters
- [long_loop_is_never_stopped](bugs/long_loop_is_never_stopped.md): A loop through more than 24 functions was never stopped
- [long_secret_name_freezes_frontend](bugs/long_secret_name_freezes_frontend.md): A function's read of a secret froze a front-end's thread
- [loop_through_queue_is_never_stopped](bugs/loop_through_queue_is_never_stopped.md): A loop through an SQS queue was never stopped
- [lost_control_hangs_changes](bugs/lost_control_hangs_changes.md): One lost control machine hung changes for 45 s
- [lost_dispatcher_doubles_maximum_concurrency](bugs/lost_dispatcher_doubles_maximum_concurrency.md): A lost dispatcher's runs did not count against `MaximumConcurrency`
- [lost_frontend_times_out_healthy_functions](bugs/lost_frontend_times_out_healthy_functions.md): One lost or paused front-end timed out functions that the others served
- [lost_link_repeats_running_event](bugs/lost_link_repeats_running_event.md): An event started again beside its own healthy run
- [lost_manifest_stops_history_for_good](bugs/lost_manifest_stops_history_for_good.md): A lost manifest stopped a shard's history for good
- [lost_page_passes_gate](bugs/lost_page_passes_gate.md): A write that one etcd disk dropped deleted a layer's code
- [lost_run_is_not_outwaited_after_a_refusal](bugs/lost_run_is_not_outwaited_after_a_refusal.md): An event started again beside its own run, if the owner refused a question about it
- [lost_segment_stops_log_migration](bugs/lost_segment_stops_log_migration.md): A lost segment stopped the migration of 0.1.0's logs
- [lost_stream_is_not_counted](bugs/lost_stream_is_not_counted.md): A stream that the platform lost was not counted or logged
- [lost_worker_leaves_no_notice](bugs/lost_worker_leaves_no_notice.md): A worker that was lost while unheard left no notice
- [lowered_retries_still_retry](bugs/lowered_retries_still_retry.md): An event was retried after its retries had been turned off
- [machines_oom_kill_is_blamed_on_function](bugs/machines_oom_kill_is_blamed_on_function.md): A kill by the machine was blamed on the function
- [manager_keeps_its_templates_key](bugs/manager_keeps_its_templates_key.md): With SnapStart, a manager kept its template's key
- [many_logs_are_cut_below_their_floor](bugs/many_logs_are_cut_below_their_floor.md): With very many tenants, logs were cut below the 256 KiB that they are promised
- [many_tenants_fill_the_catalog](bugs/many_tenants_fill_the_catalog.md): Enough tenants at their bounds left no room in the catalog
- [migrations_of_one_zip_overlap](bugs/migrations_of_one_zip_overlap.md): Two control nodes could migrate one zip at once
- [missing_segment_hides_earlier_lines](bugs/missing_segment_hides_earlier_lines.md): One missing segment made all earlier lines of its shard unreadable
- [more_seeds_repeat_in_clones](bugs/more_seeds_repeat_in_clones.md): Seeds from seven more routes repeated in clones
- [moved_hosts_let_one_zone_stop_partition](bugs/moved_hosts_let_one_zone_stop_partition.md): Moves, drains and new tenants were not checked against the live layout
- [moved_node_leaves_its_secrets](bugs/moved_node_leaves_its_secrets.md): A node that was moved left its secrets behind
- [moved_reservation_escapes_tenant_limit](bugs/moved_reservation_escapes_tenant_limit.md): An account's limit could be passed by moving a reservation
- [moved_tenant_stays_blocked_by_lost_partition](bugs/moved_tenant_stays_blocked_by_lost_partition.md): A moved tenant stayed blocked when its old partition was lost
- [moved_tenant_takes_booked_seats](bugs/moved_tenant_takes_booked_seats.md): A tenant's move took another's booked seats
- [neighbours_clones_get_busy_tenant_penalized](bugs/neighbours_clones_get_busy_tenant_penalized.md): Any tenant could bring the CPU penalty down on another
- [neighbours_init_starves_for_memory](bugs/neighbours_init_starves_for_memory.md): Beside a tenant that filled a worker, a quick init was blamed and billed as a timeout
- [new_destination_gets_no_record](bugs/new_destination_gets_no_record.md): A destination that had been acknowledged got no record
- [new_rate_rule_loses_first_tick](bugs/new_rate_rule_loses_first_tick.md): A new `rate()` rule showed a first run that never happened
- [new_syntax_is_lost_on_rollback](bugs/new_syntax_is_lost_on_rollback.md): A schedule or filter that 0.3.0 can't read was accepted before an upgrade was finished
- [new_tenant_put_in_empty_partition](bugs/new_tenant_put_in_empty_partition.md): New tenants were put into a partition without hosts
- [new_workers_waiting_counts_are_called_complete](bugs/new_workers_waiting_counts_are_called_complete.md): No warning for a worker that had never reached a control node
- [no_alert_for_unrepaired_etcd](bugs/no_alert_for_unrepaired_etcd.md): No alert for an etcd member that stayed damaged, or was not being scrubbed
- [no_content_breaks_http2](bugs/no_content_breaks_http2.md): A 204 with a body broke HTTP/2
- [no_page_when_every_frontend_is_down](bugs/no_page_when_every_frontend_is_down.md): Nobody was paged when every front-end was down
- [node_callback_error_reported_as_success](bugs/node_callback_error_reported_as_success.md): A Node handler's error was reported as a success
- [node_cannot_list_interfaces](bugs/node_cannot_list_interfaces.md): Node's `os.networkInterfaces()` threw
- [node_clone_bypasses_its_proxy](bugs/node_clone_bypasses_its_proxy.md): A Node clone bypassed the function's proxy
- [node_clone_hangs_in_setgid](bugs/node_clone_hangs_in_setgid.md): `process.setgid` hung a Node clone
- [node_clone_ignores_its_certificate_file](bugs/node_clone_ignores_its_certificate_file.md): A Node clone ignored the function's file of authorities
- [node_clone_loads_another_module](bugs/node_clone_loads_another_module.md): A Node clone loaded another file than a fresh process
- [node_clone_loses_imports_async_store](bugs/node_clone_loses_imports_async_store.md): A Node clone lost its import's `AsyncLocalStorage` store
- [node_clone_loses_imports_headers_polyfill](bugs/node_clone_loses_imports_headers_polyfill.md): A Node 20 clone lost its import's `Headers`
- [node_clones_loop_starts_in_the_future](bugs/node_clones_loop_starts_in_the_future.md): A Node clone's loop could start in the future
- [node_ignores_versioned_layer](bugs/node_ignores_versioned_layer.md): Node ignored a layer's versioned folder
- [node_internal_extension_hangs](bugs/node_internal_extension_hangs.md): An extension inside Node's own process hung every invoke
- [node_invoke_starts_on_stale_state](bugs/node_invoke_starts_on_stale_state.md): A Node invoke began before its event loop had caught up
- [node_options_clash_with_the_platform](bugs/node_options_clash_with_the_platform.md): Some flags in `NODE_OPTIONS` broke a function or its template
- [node_output_given_to_next_invoke](bugs/node_output_given_to_next_invoke.md): A Node handler's output was given to the next invoke
- [node_path_hides_layer_from_children](bugs/node_path_hides_layer_from_children.md): A folder on `NODE_PATH` hides a layer's package from a `Worker` or a child process
- [node_path_hides_layers_package](bugs/node_path_hides_layers_package.md): A folder on `NODE_PATH` hid all of a layer's package of the same name
- [node_path_hides_versioned_layer](bugs/node_path_hides_versioned_layer.md): A `NODE_PATH` of the function's own hid a layer's folder for one version of Node
- [node_trace_has_runtime_frames](bugs/node_trace_has_runtime_frames.md): A Node error's trace had the bootstrap's frames
- [node_worker_thread_gets_templates_time](bugs/node_worker_thread_gets_templates_time.md): A Worker in a Node clone had the template's time
- [old_disk_bills_runs_twice](bugs/old_disk_bills_runs_twice.md): A worker's old disk billed runs twice
- [old_disk_logs_a_death](bugs/old_disk_logs_a_death.md): A worker's old disk made logs say that it had died
- [old_disk_with_bootstrap_permit_votes](bugs/old_disk_with_bootstrap_permit_votes.md): An etcd disk from the day of installation voted
- [old_machine_evicts_its_replacement](bugs/old_machine_evicts_its_replacement.md): A machine that had been replaced removed its replacement from etcd
- [old_offset_is_committed_into_recreated_topic](bugs/old_offset_is_committed_into_recreated_topic.md): A mapping went on from its old offset in a topic that was made anew
- [old_oom_kill_is_blamed_for_later_death](bugs/old_oom_kill_is_blamed_for_later_death.md): An old OOM kill was blamed for a later death
- [older_release_restores_newer_backup_wrongly](bugs/older_release_restores_newer_backup_wrongly.md): An older release restored a newer backup wrongly
- [one_tenant_erases_all_logs](bugs/one_tenant_erases_all_logs.md): One tenant's log pushed out everyone else's
- [operations_were_known_by_their_verbs](bugs/operations_were_known_by_their_verbs.md): Five places guessed what a call does
- [orderly_down_dead_letters_waiting_messages](bugs/orderly_down_dead_letters_waiting_messages.md): `down`, or a second at concurrency 0, dead-lettered waiting messages
- [overlapping_move_shifts_after_its_answer](bugs/overlapping_move_shifts_after_its_answer.md): Of two overlapping alias moves, one could shift traffic after it was acknowledged
- [own_generator_repeats_unwarned](bugs/own_generator_repeats_unwarned.md): A generator of the function's own repeated in clones
- [own_python_package_is_installed_wrongly](bugs/own_python_package_is_installed_wrongly.md): A project's own name among its dependencies installed a stranger's package
- [parallel_uploads_are_refused](bugs/parallel_uploads_are_refused.md): Uploads at the same moment were refused when the stores' disks fell behind
- [partial_ofd_lock_is_refused](bugs/partial_ofd_lock_is_refused.md): An open file could not lock part of itself
- [partition_stays_with_deposed_leader](bugs/partition_stays_with_deposed_leader.md): A partition stayed with a deposed leader
- [paused_alias_keeps_anothers_events_from_expiring](bugs/paused_alias_keeps_anothers_events_from_expiring.md): At a concurrency of 0, one alias's event kept another's from expiring
- [paused_control_erases_restored_logs](bugs/paused_control_erases_restored_logs.md): A control node that was paused during a restore deleted the restored logs
- [paused_control_fails_successors_pull](bugs/paused_control_fails_successors_pull.md): A paused control node failed its successor's pull
- [paused_dispatcher_undoes_redrive](bugs/paused_dispatcher_undoes_redrive.md): A dispatcher that woke from a pause undid a redrive
- [paused_frontend_runs_expired_invoke](bugs/paused_frontend_runs_expired_invoke.md): A front-end that woke ran invokes whose deadlines had long passed
- [paused_frontend_serves_domains_old_tenant](bugs/paused_frontend_serves_domains_old_tenant.md): A reassigned domain ran its former tenant's function
- [paused_worker_gets_a_notice](bugs/paused_worker_gets_a_notice.md): No bug: a worker that is only paused or cut off for a minute is announced
- [paused_worker_starts_replaced_runtime](bugs/paused_worker_starts_replaced_runtime.md): A worker that had been paused started a replaced runtime
- [payloads_get_neighbours_run_killed](bugs/payloads_get_neighbours_run_killed.md): A tenant's payloads got a neighbour's run killed
- [payloads_or_templates_get_steady_run_killed](bugs/payloads_or_templates_get_steady_run_killed.md): A neighbour's payloads or templates got a steady run killed
- [penalty_can_hit_honest_tenant](bugs/penalty_can_hit_honest_tenant.md): The CPU penalty can hit an honest tenant, and does not always save a sale
- [permission_for_own_role_is_refused](bugs/permission_for_own_role_is_refused.md): A permission for the account's own role was refused
- [plain_clone_imports_wrong_module](bugs/plain_clone_imports_wrong_module.md): A clone without `SnapStart` imported the wrong module
- [plain_http_is_served_by_default](bugs/plain_http_is_served_by_default.md): Plain HTTP was served to other machines by default
- [policy_changed_under_a_run](bugs/policy_changed_under_a_run.md): Event settings that changed during a run were ignored when it ended
- [preloaded_code_repeats_ids](bugs/preloaded_code_repeats_ids.md): Code that Node preloaded repeated its IDs in clones
- [priming_keeps_a_seed](bugs/priming_keeps_a_seed.md): A seed that a priming call kept repeated in clones
- [provisioned_alias_moves_to_latest](bugs/provisioned_alias_moves_to_latest.md): A provisioned alias could move to `$LATEST`, and a booking's end undid later changes
- [provisioned_sandboxes_are_ready_but_unusable](bugs/provisioned_sandboxes_are_ready_but_unusable.md): Provisioned sandboxes were `READY`, but could not be used
- [provisioned_sandboxes_counted_twice](bugs/provisioned_sandboxes_counted_twice.md): Two configurations counted the same provisioned sandboxes
- [publish_returns_failed_version](bugs/publish_returns_failed_version.md): PublishVersion returned a failed version with another hash
- [purge_ignores_its_query](bugs/purge_ignores_its_query.md): A purge with a query string deleted every dead letter
- [python314_clone_frees_live_values](bugs/python314_clone_frees_live_values.md): A Python 3.14 clone freed values that were still in use
- [python314_pool_output_is_lost](bugs/python314_pool_output_is_lost.md): With Python 3.14, what a pool's workers printed was lost
- [python_ignores_pth_files](bugs/python_ignores_pth_files.md): Python ignored `.pth` files and `sitecustomize`
- [python_result_altered](bugs/python_result_altered.md): A Python result was altered on its way out
- [queued_changes_get_their_errors_late](bugs/queued_changes_get_their_errors_late.md): One tenant's changes that waited in line got their errors late
- [quick_hog_gets_neighbours_oom_killed](bugs/quick_hog_gets_neighbours_oom_killed.md): A tenant that grew quickly got a neighbour's run killed
- [rate_refuses_deleting_secrets_and_rights](bugs/rate_refuses_deleting_secrets_and_rights.md): A rate refused the deletion of secrets and rights
- [rate_refuses_parallel_deletions](bugs/rate_refuses_parallel_deletions.md): Being over a rate made parallel deletions fail
- [read_is_short_while_bucket_is_full](bugs/read_is_short_while_bucket_is_full.md): A read of a log was short while the bucket was full or slow
- [reads_starve_a_slow_change](bugs/reads_starve_a_slow_change.md): Any tenant's reads could starve a slow change
- [rebuild_deletes_another_packages_module](bugs/rebuild_deletes_another_packages_module.md): A module that moved between two local packages was deployed from neither
- [records_stuck_behind_direct_event](bugs/records_stuck_behind_direct_event.md): Records waited for ever behind an event that waited for them
- [recount_revokes_neighbours_leases](bugs/recount_revokes_neighbours_leases.md): One tenant's recount revoked another's leases
- [recreated_function_reuses_versions](bugs/recreated_function_reuses_versions.md): A function used the version numbers of its deleted namesake
- [recurring_booking_is_unchecked_after_200_steps](bugs/recurring_booking_is_unchecked_after_200_steps.md): Forecasts that were cut off or stale let booked seats be taken
- [recurring_bookings_collide_beyond_their_forecasts](bugs/recurring_bookings_collide_beyond_their_forecasts.md): Two recurring bookings were compared for only 200 steps
- [refill_reads_every_log_nine_times](bugs/refill_reads_every_log_nine_times.md): Refilling a store took longer and longer, and over a minute on a starved machine
- [rejoin_leaves_one_etcd_disk](bugs/rejoin_leaves_one_etcd_disk.md): A crash during a rejoin, with one disk lost, stopped etcd for good
- [rejoined_etcd_is_ready_too_early](bugs/rejoined_etcd_is_ready_too_early.md): An etcd member that had rejoined said that it was ready before it served clients
- [removed_retention_outlasts_a_raise](bugs/removed_retention_outlasts_a_raise.md): A removed retention erased lines that the cluster's would have kept
- [repair_copies_expired_lines](bugs/repair_copies_expired_lines.md): Repair copied expired log lines back
- [repaired_code_is_not_kept](bugs/repaired_code_is_not_kept.md): Code that was copied to a damaged store was not kept
- [repaired_log_is_cut_at_next_restart](bugs/repaired_log_is_cut_at_next_restart.md): A repaired event log was cut at the next restart
- [repeated_authority_replace_locks_clients_out](bugs/repeated_authority_replace_locks_clients_out.md): `authority replace` began again after a cut in its last round
- [repeated_request_for_an_event_is_refused](bugs/repeated_request_for_an_event_is_refused.md): A runtime that asked again for its next event was refused
- [repeated_restore_reports_failure](bugs/repeated_restore_reports_failure.md): A finished restore failed when it was repeated
- [repeated_restore_undoes_changes](bugs/repeated_restore_undoes_changes.md): Repeating a restore undid acknowledged changes
- [report_of_failure_is_ignored_after_change](bugs/report_of_failure_is_ignored_after_change.md): A message that its run reported as failed was deleted
- [reservation_dead_letters_unrun_messages](bugs/reservation_dead_letters_unrun_messages.md): An unrelated reservation dead-lettered messages that never ran
- [reservations_escape_account_limit](bugs/reservations_escape_account_limit.md): An account with a limit of 5 had 40 runs at once
- [reserving_a_busy_function_throttles_the_others](bugs/reserving_a_busy_function_throttles_the_others.md): Reserving for a busy function gave the tenant's others a false 429
- [reset_call_runs_after_its_retry_was_answered](bugs/reset_call_runs_after_its_retry_was_answered.md): A call that the relay had reset began after its retry was answered
- [restart_doubles_maximum_concurrency](bugs/restart_doubles_maximum_concurrency.md): A dispatcher's start doubled `MaximumConcurrency`
- [restarted_frontend_has_no_secrets](bugs/restarted_frontend_has_no_secrets.md): A front-end that restarted while etcd was down failed every read of a secret
- [restarted_frontend_waits_for_etcd](bugs/restarted_frontend_waits_for_etcd.md): A front-end that restarted while etcd was down served nothing
- [restarted_nats_has_no_companion](bugs/restarted_nats_has_no_companion.md): A NATS node that was restarted could run without its companion
- [restore_brings_back_revoked_keys](bugs/restore_brings_back_revoked_keys.md): A restore brought back revoked keys
- [restore_drops_deleted_groups_retention](bugs/restore_drops_deleted_groups_retention.md): A restore dropped the retention of a group that was deleted after the backup
- [restore_into_other_region_voids_denials](bugs/restore_into_other_region_voids_denials.md): A restore into another region voided roles' denials
- [restore_refuses_cluster_without_tenants](bugs/restore_refuses_cluster_without_tenants.md): A deleted tenant blocked a restore
- [restore_replays_old_ticks](bugs/restore_replays_old_ticks.md): A restore ran ticks from before the last hour
- [restore_revives_revoked_operator_key](bugs/restore_revives_revoked_operator_key.md): A restore brought back a revoked operator's key
- [restore_shortens_retention](bugs/restore_shortens_retention.md): A restore brought back a shorter retention, and erased by it
- [resumed_tenants_tick_is_dropped](bugs/resumed_tenants_tick_is_dropped.md): A resumed tenant's tick was dropped for good
- [retired_worker_keeps_partition_flapping](bugs/retired_worker_keeps_partition_flapping.md): A retired worker that ran again deposed every owner
- [retried_delete_gets_404_too_soon](bugs/retried_delete_gets_404_too_soon.md): A repeated deletion got 404 while the function still ran
- [retried_invoke_is_billed_twice](bugs/retried_invoke_is_billed_twice.md): No double count: 11 invokes were billed for 10 runs
- [retried_put_brings_back_old_secret](bugs/retried_put_brings_back_old_secret.md): A secret lost versions, and a retry made an old value current
- [revoked_key_reads_through_cut_off_nodes](bugs/revoked_key_reads_through_cut_off_nodes.md): A revoked key could read logs and dead letters through nodes that were cut off
- [revoked_operator_key_reads_status](bugs/revoked_operator_key_reads_status.md): An operator's revoked key read the status through nodes that were cut off
- [revoked_operator_key_still_changes](bugs/revoked_operator_key_still_changes.md): A revoked operator's calls went on being saved
- [rewrapped_output_given_to_later_invoke](bugs/rewrapped_output_given_to_later_invoke.md): What Python printed to a stream of its own was logged under a later request
- [rollback_retry_goes_back_twice](bugs/rollback_retry_goes_back_twice.md): `rollback` asked for another try, which went back twice
- [rollback_to_latest_keeps_bad_code](bugs/rollback_to_latest_keeps_bad_code.md): A rollback to `$LATEST` kept the bad code live
- [rolled_back_version_keeps_its_sandboxes](bugs/rolled_back_version_keeps_its_sandboxes.md): A version that was rolled back from kept its sandboxes
- [rolling_restart_spreads_etcd_damage](bugs/rolling_restart_spreads_etcd_damage.md): Restarting etcd's members in turn spread the leader's damage to all three
- [rot_under_the_cache_is_never_mended](bugs/rot_under_the_cache_is_never_mended.md): Damage beneath the page cache was found for ever and never mended
- [running_code_outgrows_the_disk](bugs/running_code_outgrows_the_disk.md): Code that long runs kept outgrew a disk of twice the cache
- [running_mapping_skips_start_of_recreated_topic](bugs/running_mapping_skips_start_of_recreated_topic.md): An enabled mapping skipped the start of a topic that was made anew
- [running_store_drops_events_unnoticed](bugs/running_store_drops_events_unnoticed.md): A running store dropped events, and nobody noticed
- [rust_deploy_ships_another_projects_program](bugs/rust_deploy_ships_another_projects_program.md): A Rust deploy put another project's program live
- [rust_deploy_ships_stale_build](bugs/rust_deploy_ships_stale_build.md): A Rust deploy shipped the build before it
- [rust_project_with_library_cannot_deploy](bugs/rust_project_with_library_cannot_deploy.md): A Rust project with a library could not be deployed
- [same_image_does_not_mend_damage](bugs/same_image_does_not_mend_damage.md): Deploying an image again did not mend a damaged part, and one bad object stopped every backup
- [same_zip_does_not_mend_lost_code](bugs/same_zip_does_not_mend_lost_code.md): Deploying again did not mend lost code
- [sandbox_outlives_its_keep_alive](bugs/sandbox_outlives_its_keep_alive.md): Sandboxes outlived their keep-alive
- [saved_change_is_answered_429](bugs/saved_change_is_answered_429.md): A change that was saved could be answered with 429
- [saved_folders_logs_expire](bugs/saved_folders_logs_expire.md): A test failed on every commit from 9 January 2027
- [saved_revocation_is_called_unchanged](bugs/saved_revocation_is_called_unchanged.md): A revocation that was saved could be answered "nothing was changed"
- [scheduled_actions_stop_every_control_node](bugs/scheduled_actions_stop_every_control_node.md): One tenant's far-off crons stopped every control node
- [second_restore_drops_usage](bugs/second_restore_drops_usage.md): A restore reported success without the backup's history
- [second_restore_leaves_logs_out](bugs/second_restore_leaves_logs_out.md): A restore left a backup's lines out of a bucket that had logs of its own
- [secret_key_is_all_zeroes](bugs/secret_key_is_all_zeroes.md): Python clones got zeroes in place of random values
- [secrets_by_name_are_refused](bugs/secrets_by_name_are_refused.md): `BatchGetSecretValue` refused filters
- [setting_frees_limited_keys_code](bugs/setting_frees_limited_keys_code.md): A change of settings freed a limited key's code
- [shared_folder_adopts_strangers_key](bugs/shared_folder_adopts_strangers_key.md): A key that a stranger planted became the operator's
- [short_segment_stops_a_shards_logs](bugs/short_segment_stops_a_shards_logs.md): One short object stopped a shard's logs, and nothing named it
- [short_stalls_time_out_stream](bugs/short_stalls_time_out_stream.md): Many short stalls of a front-end can time a stream out
- [shutting_out_workers_stops_partition_for_good](bugs/shutting_out_workers_stops_partition_for_good.md): Shutting a machine out stopped a partition
- [signal_ends_wait_for_lock](bugs/signal_ends_wait_for_lock.md): A signal ended a wait for a lock in spite of `SA_RESTART`
- [signal_interrupts_flock](bugs/signal_interrupts_flock.md): A signal could interrupt a `flock` that does not wait
- [signal_interrupts_prctl_in_clones](bugs/signal_interrupts_prctl_in_clones.md): In a clone, a signal interrupted `prctl`
- [simulator_seeds](bugs/simulator_seeds.md): Six seeds of the simulator failed
- [sleeping_runs_keep_neighbours_code_out](bugs/sleeping_runs_keep_neighbours_code_out.md): Sleeping runs kept a neighbour from loading code
- [sleeping_runs_take_neighbours_cpu](bugs/sleeping_runs_take_neighbours_cpu.md): Runs that only slept took a neighbour's CPU
- [slow_cgroup_lock_kills_every_sandbox](bugs/slow_cgroup_lock_kills_every_sandbox.md): One timeout behind a busy cgroup lock killed every sandbox
- [slow_clock_expires_fresh_event](bugs/slow_clock_expires_fresh_event.md): A front-end's slow clock made a fresh event expire
- [slow_payload_loses_its_lease](bugs/slow_payload_loses_its_lease.md): An invoke whose payload took over 2 s to reach its worker never ran
- [slow_pull_keeps_old_keys_limits](bugs/slow_pull_keeps_old_keys_limits.md): The tenant's image kept a limited key's bounds after a slow pull
- [slow_restore_loses_code](bugs/slow_restore_loses_code.md): A slow restore reported success with code missing
- [slow_trim_deletes_newer_lines](bugs/slow_trim_deletes_newer_lines.md): On a slow store, trimming deleted a log's newer lines and kept older ones
- [small_disks_cut_logs_below_their_floor](bugs/small_disks_cut_logs_below_their_floor.md): On disks that lack the room, logs are cut below their floor
- [small_json_bloats_control](bugs/small_json_bloats_control.md): 4 MB of JSON took 622 MB on a control node
- [small_limit_depends_on_one_worker](bugs/small_limit_depends_on_one_worker.md): A function with a small limit could depend on one worker
- [small_sockets_pass_tcp_limit](bugs/small_sockets_pass_tcp_limit.md): Many small sockets passed the limit on TCP buffers
- [small_tenants_growth_kills_large_run](bugs/small_tenants_growth_kills_large_run.md): A smaller tenant's growth got a large run killed
- [smaller_open_defects](bugs/smaller_open_defects.md): Smaller defects that a review of the fixes found
- [snap_start_deploy_never_runs_init](bugs/snap_start_deploy_never_runs_init.md): With SnapStart, `deploy` put code live whose init never ran
- [socket_errors_escape_memory_limit](bugs/socket_errors_escape_memory_limit.md): Queued ICMP errors escaped the memory limit
- [sockets_are_not_counted_without_root](bugs/sockets_are_not_counted_without_root.md): Without root, a sandbox's sockets could pass its memory limit
- [split_typescript_ran_callbacks_between_modules](bugs/split_typescript_ran_callbacks_between_modules.md): A split TypeScript bundle ran callbacks between its modules
- [staging_variable_goes_live](bugs/staging_variable_goes_live.md): A variable that was deployed to one alias reached the others
- [stale_revision_reopens_url](bugs/stale_revision_reopens_url.md): An outdated RevisionId reopened a URL
- [stalled_link_times_out_stream](bugs/stalled_link_times_out_stream.md): A stream that the platform held up was said to have timed out
- [stalled_uploads_fill_a_proxys_share](bugs/stalled_uploads_fill_a_proxys_share.md): Behind a load balancer, one stranger could get every tenant's larger calls refused
- [starved_frontend_runs_large_invokes_late](bugs/starved_frontend_runs_large_invokes_late.md): A front-end that woke up starved ran large invokes after their deadlines
- [starved_inits_keep_a_worker_overloaded](bugs/starved_inits_keep_a_worker_overloaded.md): Starved inits kept a worker overloaded for good
- [starved_triggers_miscount_runs](bugs/starved_triggers_miscount_runs.md): On a starved machine, a mapping and six events had other runs than expected
- [status_and_doctor_report_health_falsely](bugs/status_and_doctor_report_health_falsely.md): `status` and `doctor` misreported nodes
- [steady_reader_is_cut_off](bugs/steady_reader_is_cut_off.md): A client that read steadily got a truncated answer
- [stolen_frontend_writes_code](bugs/stolen_frontend_writes_code.md): A front-end that had been broken into could have a store write to any subject
- [stolen_worker_erases_logs](bugs/stolen_worker_erases_logs.md): A worker that was broken into could erase everyone's logs
- [stolen_worker_fills_log_store](bugs/stolen_worker_fills_log_store.md): A worker that has been broken into can keep the log store full
- [stolen_worker_presents_false_hosts](bugs/stolen_worker_presents_false_hosts.md): A worker that was broken into could present hosts that it was not given
- [stop_on_full_disk_loses_logs_and_usage](bugs/stop_on_full_disk_loses_logs_and_usage.md): A clean stop on a full disk lost lines and counts
- [stopped_worker_blocks_next_owner](bugs/stopped_worker_blocks_next_owner.md): A worker that was stopped in the ordinary way blocked functions after the next takeover
- [stopped_worker_fails_a_finished_event](bugs/stopped_worker_fails_a_finished_event.md): A stopped worker failed an event that had finished
- [stopped_worker_gives_up_unseen_event](bugs/stopped_worker_gives_up_unseen_event.md): A stopped worker gave up an event that no handler saw
- [stopping_frontends_pause_times_out_functions](bugs/stopping_frontends_pause_times_out_functions.md): A front-end that is paused as it stops still times functions out
- [store_disk_grew_in_the_audit](bugs/store_disk_grew_in_the_audit.md): A store's disk grew all through the hour's audit
- [stored_events_are_not_sealed](bugs/stored_events_are_not_sealed.md): Stored events were not sealed
- [stranger_chooses_urls_host](bugs/stranger_chooses_urls_host.md): A stranger could choose the host that a handler was told
- [stranger_spends_url_owners_share](bugs/stranger_spends_url_owners_share.md): A caller of a public URL could use up its owner's memory
- [stranger_without_key_refuses_everyone](bugs/stranger_without_key_refuses_everyone.md): A stranger with no key could make a front-end refuse every tenant
- [stuck_partition_is_shown_as_ok](bugs/stuck_partition_is_shown_as_ok.md): 5,001 stuck records were shown as `OK`, with a lag of 1
- [successor_never_calls_again](bugs/successor_never_calls_again.md): A new owner whose call was lost never called again
- [successor_queues_a_tick_again](bugs/successor_queues_a_tick_again.md): A dispatcher's successor queued a tick that was already in the log
- [survivor_of_restore_deletes_code](bugs/survivor_of_restore_deletes_code.md): A control node that slept through a restore deleted new code
- [suspended_function_reads_secrets](bugs/suspended_function_reads_secrets.md): A suspension, or a withdrawn right, did not hold for a function's calls
- [suspension_fails_pull_for_good](bugs/suspension_fails_pull_for_good.md): A suspension, or one error of a registry, failed a sound image for good
- [tcp_fragments_pin_uncharged_pages](bugs/tcp_fragments_pin_uncharged_pages.md): Unread TCP bytes pinned pages that nobody was charged for
- [templates_use_up_workers_descriptors](bugs/templates_use_up_workers_descriptors.md): Templates used up a worker's descriptors
- [tenants_deletion_waits_for_a_retry](bugs/tenants_deletion_waits_for_a_retry.md): A tenant's deletion waited for a failed event's retry
- [tenants_threads_abort_worker_in_container](bugs/tenants_threads_abort_worker_in_container.md): A tenant's threads aborted a worker in a container
- [terraform_weight_never_settles](bugs/terraform_weight_never_settles.md): A weight of a third never settled in Terraform
- [throttled_fetch_is_shown_as_broken_broker](bugs/throttled_fetch_is_shown_as_broken_broker.md): A throttled fetch was shown as a broken broker
- [throttling_bucket_loses_log_lines](bugs/throttling_bucket_loses_log_lines.md): Log lines were confirmed and never stored
- [ticks_use_up_the_rate_of_events](bugs/ticks_use_up_the_rate_of_events.md): A tenant's ticks used up the rate of its events
- [timeout_test_assumed_no_stall](bugs/timeout_test_assumed_no_stall.md): A test of timeouts assumed that its thread never stalls
- [token_servers_error_fails_pull](bugs/token_servers_error_fails_pull.md): One error from a token server failed a pull, and a late challenge was ignored
- [topic_takes_all_concurrency](bugs/topic_takes_all_concurrency.md): A topic took all of an account's concurrency
- [trial_misses_custom_log_group](bugs/trial_misses_custom_log_group.md): `deploy` missed a failed init in a log group of the function's own
- [trial_tenant_deletes_code_before_restore](bugs/trial_tenant_deletes_code_before_restore.md): One trial tenant had all the old tenants' code deleted
- [trim_after_repair_deletes_newest](bugs/trim_after_repair_deletes_newest.md): After a repair, trimming deleted a log's newest lines and kept its oldest
- [trim_between_pages_is_silent](bugs/trim_between_pages_is_silent.md): A trim between two pages left a hole in a read, and nothing said so
- [trust_conditions_are_ignored](bugs/trust_conditions_are_ignored.md): A trust policy's conditions were ignored
- [trust_peer_guide_fails_with_five](bugs/trust_peer_guide_fails_with_five.md): The guide's `trust-peer` did not bring five members back
- [trust_peer_leaves_nodes_on_lost_history](bugs/trust_peer_leaves_nodes_on_lost_history.md): After etcd was set back, nodes answered from changes that were gone
- [trust_peer_refuses_deadly_disk](bugs/trust_peer_refuses_deadly_disk.md): `trust-peer` refused a disk that etcd dies of, and advised `trust-disk`
- [trusted_self_signed_server_is_refused](bugs/trusted_self_signed_server_is_refused.md): A trusted self-signed certificate was refused, and `doctor` did not say why
- [two_functions_provisioned_sandboxes_share_one_allowance](bugs/two_functions_provisioned_sandboxes_share_one_allowance.md): Two functions' provisioned sandboxes were `READY`, but could not be used together
- [two_sales_refuse_buyers](bugs/two_sales_refuse_buyers.md): Two sales at once ran out of open files, and then refused buyers
- [two_tenants_book_the_same_seats](bugs/two_tenants_book_the_same_seats.md): Booked seats went to another tenant
- [two_tests_assumed_no_stall](bugs/two_tests_assumed_no_stall.md): Two tests of the sandbox assumed that their thread never stalls
- [typescript_bundle_changes_what_code_means](bugs/typescript_bundle_changes_what_code_means.md): A TypeScript bundle renamed classes, and lost computed imports and decorators' types
- [typescript_module_imports_run_out_of_order](bugs/typescript_module_imports_run_out_of_order.md): A TypeScript ES project's packages ran before the modules that it imports first
- [typescript_module_reads_another_folders_file](bugs/typescript_module_reads_another_folders_file.md): Bundling changed what a TypeScript project's modules mean
- [udp_buffers_escape_memory_limit](bugs/udp_buffers_escape_memory_limit.md): Unfinished UDP datagrams escaped the memory limit
- [unaccepted_connections_escape_memory_limit](bugs/unaccepted_connections_escape_memory_limit.md): Unaccepted connections escaped the memory limit
- [unfinished_python_line_is_lost](bugs/unfinished_python_line_is_lost.md): Python's output that lacks a line break is lost if its run times out or dies
- [unfinished_uploads_refuse_everyone](bugs/unfinished_uploads_refuse_everyone.md): One address's small unfinished uploads made a front-end refuse every tenant
- [unpacking_takes_uncounted_memory](bugs/unpacking_takes_uncounted_memory.md): Unpacking zips of many files takes memory that is charged to no tenant
- [unreachable_worker_fails_invokes_beside_a_free_one](bugs/unreachable_worker_fails_invokes_beside_a_free_one.md): A worker that the front-end could not reach kept getting leases
- [unread_pages_shut_public_urls](bugs/unread_pages_shut_public_urls.md): A dozen addresses could shut public URLs' larger pages
- [unread_results_refuse_everyone](bugs/unread_results_refuse_everyone.md): One tenant's unread results made a front-end refuse every tenant
- [unreadable_record_is_called_a_lost_watch](bugs/unreadable_record_is_called_a_lost_watch.md): A record that could not be decoded was logged as a lost watch
- [unrelated_role_cancels_second_run](bugs/unrelated_role_cancels_second_run.md): A change to any role cancels the second run of a function's call
- [unsent_lease_blocks_function](bugs/unsent_lease_blocks_function.md): A lease that was never sent blocked its function
- [unsigned_headers_bloat_frontend](bugs/unsigned_headers_bloat_frontend.md): Unsigned headers took twenty times the memory that they were charged
- [untried_version_without_room_goes_live](bugs/untried_version_without_room_goes_live.md): A version that had no room for its template went live untried
- [unused_trust_permit_starts_damaged_disk](bugs/unused_trust_permit_starts_damaged_disk.md): A forgotten `trust-disk` started a damaged disk
- [up_deletes_users_credentials_folder](bugs/up_deletes_users_credentials_folder.md): `up` deleted a user's files
- [up_takes_over_operators_folder](bugs/up_takes_over_operators_folder.md): `up` took over an operator's folder
- [up_with_fewer_workers_never_serves](bugs/up_with_fewer_workers_never_serves.md): A cluster that was started with fewer workers never served
- [upgrade_cannot_open_cluster_folder](bugs/upgrade_cannot_open_cluster_folder.md): A folder from 7415300 could not be opened
- [upgrade_refuses_plain_http_and_succeeds](bugs/upgrade_refuses_plain_http_and_succeeds.md): An upgrade shut out every client of plain HTTP
- [upgraded_sandbox_writes_to_wrong_log_group](bugs/upgraded_sandbox_writes_to_wrong_log_group.md): Sandboxes that were started during an upgrade wrote to the wrong log group
- [url_503_was_not_logged_or_counted](bugs/url_503_was_not_logged_or_counted.md): A function URL's 503 for changed settings was neither logged nor counted
- [url_body_sent_as_json_text](bugs/url_body_sent_as_json_text.md): A URL sent a result's JSON text as its body
- [url_is_public_without_permission](bugs/url_is_public_without_permission.md): A URL with `NONE` was public without the permission that Lambda needs
- [url_response_headers_bloat_frontend](bugs/url_response_headers_bloat_frontend.md): A URL's 16 KB of headers could become 15 MB, uncharged
- [vacated_cgroups_outlast_the_load](bugs/vacated_cgroups_outlast_the_load.md): Vacated cgroups outlasted the load by minutes
- [version_without_template_stays_pending](bugs/version_without_template_stays_pending.md): Beyond its tenant's share of templates, a SnapStart version stayed `Pending`
- [vpc_config_is_only_stored](bugs/vpc_config_is_only_stored.md): `VpcConfig` was accepted, and protected nothing
- [wait_for_owner_is_blamed_on_function](bugs/wait_for_owner_is_blamed_on_function.md): A wait for the owner was reported as the function's timeout
- [waiting_revocations_are_lost](bugs/waiting_revocations_are_lost.md): Revocations that waited for the bucket could be lost
- [waking_worker_deposes_owner](bugs/waking_worker_deposes_owner.md): A worker that woke from a pause deposed a healthy owner
- [watched_socket_stalls_worker](bugs/watched_socket_stalls_worker.md): A much-watched socket stalled the worker
- [woken_dispatcher_ignores_answer](bugs/woken_dispatcher_ignores_answer.md): A dispatcher that woke after a run's deadline ignored the answer that was waiting
- [worker_crashes_node_clone](bugs/worker_crashes_node_clone.md): Starting a Worker could crash or hang a Node 24 clone
- [worker_restarts_stop_partition_while_etcd_is_down](bugs/worker_restarts_stop_partition_while_etcd_is_down.md): With etcd down, two workers' restarts in turn stopped their partition
- [worker_without_stores_starts_replaced_runtime](bugs/worker_without_stores_starts_replaced_runtime.md): A worker that came back while the stores were down started a replaced runtime
- [worker_without_stores_stops_cold_starts](bugs/worker_without_stores_stops_cold_starts.md): One worker that reached no store failed every cold start
- [workers_pause_in_cold_start_is_blamed_on_function](bugs/workers_pause_in_cold_start_is_blamed_on_function.md): A worker's pause during a cold start was reported as the function's timeout
- [workspace_members_are_deployed_as_copies](bugs/workspace_members_are_deployed_as_copies.md): A workspace's members were deployed as copies, and loaded twice
- [zip_takes_controls_memory](bugs/zip_takes_controls_memory.md): A legal zip took 14 times its size of a control node's memory
- [zips_being_fetched_fill_the_disk](bugs/zips_being_fetched_fill_the_disk.md): Zips that were being fetched filled a small disk for code
