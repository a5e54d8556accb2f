# A Java handler that can't be loaded went live

**Found by** a model testing the clients.

**Showed:** With a jar missing, `deploy` exited 0 and every invoke got `NoClassDefFoundError`. So it was with a missing superclass, a private constructor and a method that is not public.

**Cause:** AWS's client wraps such a failure in a `UserFaultHandler`, finishes its init, and throws at each invoke.

**Fix:** The image replaces that one class with ours, which throws at once. The client then reports a failed init. `deploy`'s own parsing of class files is deleted.

**Not chosen:** A main class of our own would repeat the client's start by reflection. Checking class files in `deploy` can't see layers, or what an initializer does.

**Test:** `test_deploy_trial.py::test_a_java_handler_that_cannot_be_loaded_never_goes_live`.

**Cost:** The three Java images are built anew, with the compiler of the Java that runs Maven. A container image or an added runtime brings its own client, which is not changed, so the trial still passes there.
