# Images with an old glibc, or none, could not open `/dev/stdout`

Fixed for glibc from 2.17 on, as in Amazon Linux 2 and Debian 11. Open for musl and static programs.

**Found by:** a model reading the manual, which admitted it.

**Showed:** Opening `/dev/stdout` gave `ENXIO`, and `/proc/meminfo` `ENOENT`.

**Cause:** The preloaded library supplies both. It named four symbols of newer glibcs, so older images were not given it.

**Fix:** It makes three of those calls itself, and asks for the first version of `dlsym`. Before 2.34 that is in libdl, which such an image preloads too.

**Test:** `test_an_image_with_an_old_glibc_can_open_its_output_and_meminfo`, with glibc 2.17 and one small program. No whole old distribution was tried. `test_so_can_one_that_does_not_load_our_library` is expected to fail.

**Cost:** Those images' programs now see the function's cores and memory as the machine's, as others do.

**The rest** was not built. musl lacks the second names by which the library reaches what it replaces, so it needs a library of its own. For a static program the kernel would have to answer. It opens no socket by name,
a pipe lets a tenant [put its reader to sleep](../../crates/init/src/output/mod.rs), and a `/proc` with more than processes shows every tenant's activity.
