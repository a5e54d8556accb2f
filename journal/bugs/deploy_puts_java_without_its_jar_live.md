# A Java handler that can't be loaded went live

**Found by** a model testing the clients.

**Showed:** With a jar missing, `deploy` exited 0 and every invoke got `NoClassDefFoundError`. So it was with a missing superclass, a private constructor and a method that is not public.

**Cause:** AWS's client wraps such a failure in a `UserFaultHandler`, finishes its init, and throws at each invoke.

**Fix:** The preloaded library stands between Java's library and the JVM, and gives the JVM another class of that name, whose constructor throws the fault. The client then reports a failed init. It also keeps the class from being taken from an archive.
So this holds for images and added runtimes too, which bring their own client, and no file of theirs is changed. `deploy`'s own parsing of class files is deleted.

**Test:** `test_deploy_trial.py::test_a_java_handler_that_cannot_be_loaded_never_goes_live`, and `test_an_images_java_handler_that_cannot_be_loaded_never_goes_live` with the client as AWS publishes it. Its case without our library is expected to fail.

**Cost:** A JVM for musl [does not load the library](old_images_cannot_open_their_output.md#a-library-for-musl), and AWS's own base images could not be tried.

| Tried before | Result |
|---|---|
| Replacing the class in the jar of our own images | It worked there, took a compiler to build them, and was removed |
| The same in a tenant's image | A JVM with a class archive of that jar and `-Xshare:on` no longer starts |
| Putting our class first, by `-Xbootclasspath/a` in `JAVA_TOOL_OPTIONS` | `NoClassDefFoundError`: the boot loader can't see the client's interface. Every JVM also prints that it picked the option up |

A main class of our own would repeat the client's start by reflection. Checking class files in `deploy` can't see layers, or what an initializer does.
