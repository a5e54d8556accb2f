# Some flags in `NODE_OPTIONS` broke a function or its template

**Showed:** Every flag that Node 20, 22 and 24 allow there was given to one probe, in plain Node and as a function, before and after its template was built: 535 cases, run once. SnapStart was not covered, as the probe drew a random number during init. These differed.

| Flag | Got | Cause | Fix |
|---|---|---|---|
| `--frozen-intrinsics` | Init failed | The bootstrap assigns to `console` | It replaces the object. There is no template, as `Math.random` could not be reseeded |
| `--use-bundled-ca`, `--use-system-ca`, and the variable `NODE_USE_SYSTEM_CA` | Exit status 9 | We pass `--use-openssl-ca` | Ours is left out |
| `--max-heap-size` | V8 aborted | We size both generations | Likewise |
| `--title` | No template | It overwrites `/proc/self/cmdline`, from which the second pass began | The pass begins from Node's own copy |
| `--permission --allow-addons` | No template | `process.binding` is denied | The cache of sources does without |

**Wrong guesses:** `--disable-proto=throw` behaves as in plain Node. So does `--jitless`, except that V8's warning about it, in Node 20 and 22, is printed before any script runs, and so not by clones.

**Cost:** None. Flags that trace, profile or forbid addons share less of the import, or none, and the template's state says why.
