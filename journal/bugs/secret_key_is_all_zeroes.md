# Python clones got zeroes in place of random values

**Found by:** a model testing clones against fresh processes.

**Showed:** With default settings, `os.urandom(random.randint(512, 1024))` at import gave every clone a key of zeroes. `secrets.token_hex` gave null characters, and `random.randint(1, int(time.time()))` gave 0. It affected 0.2.0 and 0.3.0.

**Cause:** A stand-in read its deferred argument, which forked the template. The stand-in then went on in each clone, and hid a new value, after the clone had filled the others. Nothing filled it. A finalizer could fork inside any stand-in in the same way. One that did so while `is_unseeded` had taken a generator off its list left every clone with the template's seed.

**Fix:** `watch_hide` gives no memory once the watch has ended. `defer` fills a value at once if the fork came between hiding and listing it. The result of a built-in's stand-in is dropped if the fork came inside it, and the collector is paused meanwhile. A generator stays listed while it is checked. What is installed after the fork is undone at once. A fork while a placeholder is in use, as in a log line, costs the template.

**Test:** `a_fork_at_any_line_of_a_stand_in_leaves_no_placeholder` forces the fork at each line in turn. Six cases at the end of `exact_starts/python.txt` pass deferred lengths and bounds.

**Cost:** Nothing.
