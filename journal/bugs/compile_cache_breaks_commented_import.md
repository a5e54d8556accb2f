# `import()` failed in a cached Node module if a comment came before its parenthesis

**Showed:** Found by reading, and then shown by the test: `import /* comment */ (...)` threw.

**Cause:** The pattern that keeps such modules out of the compile cache allowed only spaces there.

**Fix:** It allows a comment too.

**Test:** `modules_behave_the_same_from_the_compile_cache`, in the sandbox crate.

**Cost:** None.
