# A Java handler that can't be loaded went live

**Found by** a model testing the clients.

**Showed:** With a jar missing, `deploy` exited 0 and every invoke got `NoClassDefFoundError`. So it was with a missing superclass, a private constructor and a method that is not public.

**Cause:** AWS's client wraps such a failure in a `UserFaultHandler`, finishes its init, and throws at each invoke.

**Fix:** The image replaces that one class with ours, which throws at once. The client then reports a failed init. `deploy`'s own parsing of class files is deleted.

**Not chosen:** A main class of our own would repeat the client's start by reflection. Checking class files in `deploy` can't see layers, or what an initializer does.

**Test:** `test_deploy_trial.py::test_a_java_handler_that_cannot_be_loaded_never_goes_live`.

**Cost:** The three Java images are built anew, with the compiler of the Java that runs Maven.

## Open for images and added runtimes

Those bring their own client. Until its first event, AWS's does the same for a handler that it could not load as for one that it could: it prints nothing, and asks for an event. An invoke tells them apart, but
`deploy` may not run a sound handler on an event of its own making. A separate JVM that only loads the handler, or an agent that only the trial has, might do, and neither was tried. Two ways of changing the client were, on OpenJDK 17, with client 2.10.1, outside a sandbox.

| Tried | Result |
|---|---|
| Putting our class first, by `-Xbootclasspath/a` in `JAVA_TOOL_OPTIONS` | `NoClassDefFoundError`: the boot loader can't see the client's interface. Every JVM also prints that it picked the option up |
| Replacing the class in the image's jar | A JVM with a class archive of that jar and `-Xshare:on` no longer starts. That would break working images to catch broken ones |

`test_an_images_java_handler_that_cannot_be_loaded_never_goes_live` is expected to fail.
