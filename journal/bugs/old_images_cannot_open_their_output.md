# Images with an old glibc, or none, could not open `/dev/stdout`

Fixed for `/dev/stdout`, but in a static program that a Python, Node or Java function starts. `/proc/meminfo` is fixed for glibc from 2.17 on, and open for musl and static programs.

**Found by:** a model reading the manual, which admitted it.

**Showed:** Opening `/dev/stdout` gave `ENXIO`, and `/proc/meminfo` `ENOENT`.

**Cause:** The kernel opens no socket by name, and a sandbox's `/proc` has only its processes. The preloaded library supplies both files. It named four symbols of newer glibcs, so older images were not given it, and musl and static programs never load it.

**Fix:** Images, `provided` and added runtimes now print to a pipe. The worker [must not read one](../../crates/init/src/output/mod.rs), but its reader is init, which the tenant can hold up anyway. Our own runtimes keep the socket, because a mailbox and frames need it.
The library makes three of those calls itself, and asks for the first version of `dlsym`. Before 2.34 that is in libdl, which such an image preloads too.

**Test:** `test_an_image_that_does_not_load_our_library_can_open_its_output`, and `test_an_image_with_an_old_glibc_can_open_its_output_and_meminfo`, with glibc 2.17 and one small program. No whole old distribution was tried.

**Cost:** Old images' programs now see the function's cores and memory as the machine's, as others do. When a pipe is full, writes of over 4 KiB from several processes can be interleaved.

## `/proc/meminfo` without the library

The kernel would have to answer. We tried each of these outside the platform, in a mount and a pid namespace like a sandbox's, on Linux 7.3.

| Tried | Result |
|---|---|
| Mounting a file at `/proc/meminfo` | There is no such name to mount on |
| An overlay of that file on `/proc` | The kernel refuses: "maximum fs stacking depth exceeded" |
| A whole `/proc`, with each other entry covered | It works, with 49 more mounts and 0.8 ms for each sandbox. But it fails open: an entry that a module adds later shows the whole machine. And `/proc/stat` and its like are then empty instead of missing, so the library no longer supplies them |
| A tmpfs at `/proc`, with a link to the real folder for each pid | 441 ms for 32,768 links, and every process that does not exist is listed |

Passing every `open` to init would let [signals interrupt it](signal_interrupts_static_programs.md).

`test_and_it_can_open_meminfo` is expected to fail.

## A library for musl

We built the library's part for `/proc` against musl 1.2.3, and ran it in an image on a real worker. musl ignores `/etc/ld.so.preload`, so only `LD_PRELOAD` can load it.

| Program in that image | Without | With |
|---|---|---|
| Linked to musl | No `/proc/meminfo` | The function's 128 MB |
| The same, started with an environment of its own | None | None |
| Static | None | None |
| Linked to glibc | The function's 128 MB | **It no longer starts:** "libc.so: cannot open shared object file" |

It was not kept. Every child inherits the variable, whichever its C library, and a function's own `LD_PRELOAD` replaces it. It would also add musl to what a build needs.
A library that names no C library might load in both, and was not tried. It would still miss the second and third rows.
