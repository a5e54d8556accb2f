# Clones repeated what unknown code drew at import

**Showed:** The guide admitted it. Most such draws gave a warning and the version was cloned anyway. Those of native code, and of packages on a list, gave none. `lanternfish init` turned `SnapStart` on.

**Cause:** A template was cloned unless something known to be wrong was found.

**Fix:** [The rule](../exact-copies.md). Draws by native code are now seen too, through the preloaded library, and so are numpy's generators. `lanternfish init` leaves `SnapStart` off. The rule's page lists what still can't be seen. A review then found draws by `syscall`, `std::random_device`, `numpy.random`'s functions, ECDH, `vm` contexts and callbacks, which are all seen now.

**Test:** `a_python_draw_prevents_cloning_until_it_is_accepted` and `a_node_draw_prevents_cloning_until_it_is_accepted`, in the sandbox crate. `test_deploy_and_the_log_name_unknown_code_that_drew_random_values`. `test_a_packages_draw_prevents_cloning_unless_it_is_known_to_be_harmless`.

**Cost:** See the rule's page. The variable `LANTERNFISH_ACCEPTED_DRAWS` is new, and a template's `ready` no longer has a body. A version that was published earlier falls back when its template is next built.
