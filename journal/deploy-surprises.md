# What `deploy` and `invoke` must not do silently

**The decision.** `lanternfish deploy` never uploads or erases something that the user did not ask it to, and says what it
left alone. A new user's first hour turned up five cases where it did. Each has a test in `tests/test_commands.py`.

| What happened | Now | What else was considered |
|---|---|---|
| A `secrets.json` that git ignored was uploaded | What git ignores is left out and named. `!NAME` in `.lanternfishignore` includes it | We had chosen not to read `.gitignore`, because it lists build output. But a missing file is noticed at once, and a leaked one never. An ignored handler is an error, and `bootstrap` is always packed |
| `redis` was packed without `async_timeout`, which it needs before Python 3.11.3. The deployer had 3.11.7 and the worker 3.11.2 | pip runs with the runtime's values for environment markers | pip's `--python-version` does not affect markers. `uv` handles them, but every deployer would have to install it. So we replace one function in pip's copy of `packaging`, and a test will show if pip moves it |
| Variables set with the AWS CLI were erased | They are kept and named, and `--unset` removes one | Remembering which ones `deploy` had set would let a deleted line remove its variable. That needs state on the function, and a tag holds only 256 characters |
| A plain `deploy` gave a canary all traffic | It still does, and says so. `list` shows URLs, so nobody has to deploy to find one | Refusing would break the natural way to promote a canary |
| After a rollback, `invoke NAME` ran `$LATEST`, the bad code | It runs the project's alias, or `live`, or the only alias | Rolling `$LATEST` back too would differ from Lambda, and change what other aliases' next deploy starts from. `live` is tried before aliases are listed, so that it works with the control plane down |

The file list comes from two walks of the folder, one with git's rules and one without, and a file must be in both. One walk
would let a `!.env` in `.gitignore` override the rule that hidden files are left out.

`deploy` used to pass `--no-bin-links` to npm, because a zip holds npm's links as copies, which don't work. That hid the programs that
install scripts run, so `bcrypt` and `argon2` could not be packed. Now npm makes the links, and `deploy` removes them afterwards.

Markers are evaluated for the runtime's first patch release, because the CLI does not know which one the workers have. A
requirement that applies only from a later patch release on is therefore missed.

`deploy` used to move the alias after 15 s without a template, and a version became `Active` and `On` after 60 s whatever had happened. Both
timeouts assumed that a late template was the platform's fault, but an import that waits 20 s for a database and then throws looks the
same. Now a version stays `Pending` for as long as a build is under way, and `deploy` moves the alias only on a known outcome. The price is
that deploying a function whose concurrency is 0 takes a minute and then asks for `lanternfish alias`.
