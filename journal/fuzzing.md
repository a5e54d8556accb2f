# Fuzzing the parsers

`make fuzz` runs libFuzzer on every parser of outside bytes. A target that only looks for panics would pass a parser
that gives wrong answers, so each also asserts what the parser is for.

Each ran for ten minutes, on one core of a busy 32-core machine, with overflow checks on:

| Target | Asserts | Inputs | Edges covered | Findings |
|---|---|---|---|---|
| `signature` | Nothing passes without the secret; whatever we sign passes | 12 million | 1,709 | none |
| `route` | A URI is refused, or names the caller's own function and reads back the same | 237 million | 445 | none |
| `url` | A body reaches the function intact and with no identity; no result can frame the response | 24 million | 3,598 | none |
| `zip` | What control accepts unpacks, inside its folder and its declared size | 15 million | 1,566 | none |
| `frame` | Any split into reads gives the same messages, for all eight kinds of link | 29 million | 2,800 | none |
| `reply` | Nothing counts as an answer without this invoke's token | 363 million | 59 | none |
| `runtime_api` | Whatever HTTP a custom runtime sends, the worker gets at most one whole reply an event, in order | 5 million | 858 | none |

Near the end of the work all seven ran again, on 8c5ea26, with `fuzz/run 600`. They shared two cores with each other and
with tests, so they got through fewer inputs, from 1.8 million (`runtime_api`) to 46 million (`reply`). None found
anything.

None of those targets asked whether a *changed* request could still pass, and [several could](signed-requests.md). The target
`same_meaning` now asserts that two requests which verify under one signature mean the same. With the fix in place it ran for two minutes
(1.6 million inputs, 1,906 edges), beside `signature`, `route` and `url`, and none of the four found anything.

So the fuzzers have no findings to keep as tests. That is less than it sounds: inputs were at most 4 KiB, so the limits on
sizes are left to ordinary tests, and the front-end's HTTP is parsed by hyper, which we did not fuzz.
