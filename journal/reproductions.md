# The bugs' scripts, and new cases of users' reports

## Every script

The 192 scripts that first showed [the bugs](README.md#bugs) ran once at 59dc27b6, two at a time, at loads of 60 to 240. 179 held as they were.

| The others | Result |
|---|---|
| `long_calls_outlast_the_freeze` | **Showed.** 7f446d5d then fixed it with a test of its own, and the script was not run again |
| `lost_zone_caps_every_tenant`, `down_kills_runs_and_stops_nothing` | Held, once their clusters had a bucket |
| `logs_follow_skips_late_lines` | Held, once it cut the worker from the control nodes in place of NATS |
| `restore_revives_revoked_operator_key` | Held, once it read the page to which the steps have moved |
| `huge_run_evicts_neighbours_templates` | Held, once it waited for its version to be `Active`, and not for any template |
| `unchecked_promises` | Six of its eight checks held. P68's reads logs from NATS. P61's was left out, as it dials metadata addresses |
| `many_logs_stall_the_stores`, `store_that_was_full_is_called_whole`, `log_trim_deletes_most_of_the_quota`, `damaged_zip_is_never_repaired`, `repaired_code_is_not_kept` | Need code or logs to be in NATS. [Other tests](logs-in-the-bucket.md#the-tests-that-went) replace the first three |
| `faults_under_load` | Uses a setting that was removed. The long audit replaces it |
| `machines_oom_kill_is_blamed_on_function` | Could not set its scene: no run was killed |

## New cases

A model that had not written the fixes tried these, once each. Nothing ran on Lambda itself.

| Kind | Tried | Failed |
|---|---|---|
| Bootstraps | `Decimal`, a lone surrogate in an error, a handler's path with slashes, a frozen error, `fork` and `Worker`, and Node's flags | [Six flags and a variable](bugs/node_options_clash_with_the_platform.md) |
| URLs | Repeated, empty and invalid queries, chunked Latin-1 and gzip bodies, and responses with a wrong length or null fields | None |
| The Runtime and Extensions APIs | A chunked, a second and a misaddressed response, an error that is not JSON, and Logs and Telemetry subscriptions with a path | None |
| Images | Names of services, MIME types, FTS5, `iconv`, seven shared libraries, and Red Hat's path for authorities | None |
| The sandbox | Hard links, FIFOs, Unix sockets, SQLite's WAL, `memfd`, `/dev/stdout` and process substitution | None |
| Signatures | botocore's headers and presigned links, for reserved characters, accents and repeated keys | None |
| Users' files | TOML with a byte order mark, requirements in UTF-16, and five odd ignore files, of which two were refused with a reason | None |
