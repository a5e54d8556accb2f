# `deploy` hung on a named pipe

**Showed:** With a FIFO in the project's folder, `deploy` never ended.

**Cause:** Whatever was not a folder was copied.

**Fix:** `deploy` refuses what is not a plain file, and names it. The same probe found that a link to `.env`, or to a file outside the folder,
is packed. That is no bug: links are how projects share code, and a tenant makes them on purpose. `docs/functions.md` now says so.

**Test:** `test_deploy_refuses_a_pipe_in_the_folder` in `tests/test_commands.py`.

**Cost:** None.
