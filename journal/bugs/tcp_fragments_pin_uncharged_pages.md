# Unread TCP bytes pinned pages that nobody was charged for

**Showed:** 9,600 unread bytes pinned 300 MB.

**Cause:** Each fragment of a packet keeps a page of 32 KB in use, and only its bytes are charged. No option bounds this, and no figure shows it.

**Fix:** `kernel_memory.rs` watches for memory that neither `/proc/meminfo` nor any cgroup explains. When that grows, it lists the sandboxes' sockets and works out the most that each can pin. A sandbox is killed as `Runtime.OutOfMemory` if its tiny packets can pin more than its limit and the machine has lost that much meanwhile. Larger fragments, or connections that have ended and so are not listed, can't be told from honest traffic. For those there is a backstop: once 3% of the machine is lost, it kills in the tenant that can be pinning the most, as the platform's failure. A sandbox that pins pages just as something else frees as many is missed until the machine loses more. So the memory is bounded, but not by `MemorySize`. The only exact cure is to give tenant code no TCP socket at all.

**Test:** `test_a_sandbox_whose_unread_bytes_pin_pages_is_killed`. The backstop's choice has unit tests only, since reaching it takes gigabytes.

**Cost:** A thread that reads four small files five times a second. The backstop goes by an estimate, and could kill a run that has much honest data queued.
