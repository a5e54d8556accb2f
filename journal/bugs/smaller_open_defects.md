# Smaller defects that a review of the fixes found

These were once listed here. Each now has a file of its own, which names what its fix leaves.

- [deletion_is_slowed_by_its_rate](deletion_is_slowed_by_its_rate.md)
- [deploy_installs_strangers_dependency](deploy_installs_strangers_dependency.md)
- [deploy_refuses_empty_yarn_workspace](deploy_refuses_empty_yarn_workspace.md)
- [hold_down_refuses_cut_off_owners_partition](hold_down_refuses_cut_off_owners_partition.md)
- [node_path_hides_layers_package](node_path_hides_layers_package.md)
- [partial_ofd_lock_is_refused](partial_ofd_lock_is_refused.md)
- [recount_revokes_neighbours_leases](recount_revokes_neighbours_leases.md)
- [repair_copies_expired_lines](repair_copies_expired_lines.md)
- [signal_interrupts_flock](signal_interrupts_flock.md)
- [slow_trim_deletes_newer_lines](slow_trim_deletes_newer_lines.md)
- [trust_peer_refuses_deadly_disk](trust_peer_refuses_deadly_disk.md)
- [version_without_template_stays_pending](version_without_template_stays_pending.md)
