# An old Go program or Java jar was deployed in place of the edited code

**Found by** a model testing the clients.

**Showed:** From `cmd/fn` in a Go module, an old `bootstrap` went live beside the edited `main.go`. With `shop-1.0.jar` and `shop-1.1.jar` in `lib/`, the old one answered. 0.3.0 does the same.

**Cause:** Only a folder with `go.mod` counted as Go. The check for a Java handler stopped at the first copy.

**Fix:** A folder with Go files inside a module is built. Two different copies of the handler's class are refused.

**Test:** `test_deploy_layouts.py::test_a_go_program_below_its_modules_top_is_built` and `test_two_builds_of_a_java_handler_are_refused`.

**Cost:** Such a folder needs Go on the machine that deploys it.
