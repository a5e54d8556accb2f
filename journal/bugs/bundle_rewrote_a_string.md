# A TypeScript string that held ` __name(` was rewritten

**Found by** a model testing the fixes to `deploy`.

**Showed:** A handler that returned `'def __name(self):'` returned other text.

**Cause:** Calls of esbuild's helper of that name are replaced in the bundle's text, so that a function still works when it is sent elsewhere as text. That came after 0.3.0.

**Fix:** If any source holds that text and does not define the name, nothing is replaced. A first fix lacked that exception, and a model found that any file which esbuild had built then broke functions that are sent as text.

**Test:** `test_deploy_layouts.py::test_typescript_keeps_a_string_that_looks_like_a_call_of_esbuilds_helper`.

**Cost:** In such a project, a function that is sent as text lacks the helper, as with plain esbuild. Each source is read once more.

**Left,** with no attempt: a model testing the fix found that a method named `__name` fails the deploy, which it did not in 0.3.0.
