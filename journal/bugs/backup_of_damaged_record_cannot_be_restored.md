# A backup that was reported as saved could not be restored

**Showed:** With one bit flipped in a `name/` record on one member, a third of all backups were useless.

**Cause:** A backup was read from one member, and only the records of the catalog were opened.

**Fix:** It is read from two members that agree ([flipped_key_deletes_code](flipped_key_deletes_code.md)), and the file is
read back as a restore would read it before it takes its name.

**Test:** `test_every_backup_can_be_restored_though_one_member_has_a_damaged_record` in `tests/test_etcd_damage.py`.

**Cost:** A backup reads etcd twice, and its own file once.
