# Pinned TCP pages that look like traffic pass a function's limit

Open. It is what [the bound on pinned pages](tcp_fragments_pin_uncharged_pages.md) leaves.

**Showed:** 8,000 fragments of 100 bytes pinned 250 MB, and a function of 128 MB that held 9,000 was not killed. It is only when the machine has lost 3% of its memory.

**Cause:** The kernel copies all that a thread sends into one page of 32 KB after another, and charges a socket only for its own bytes. In every figure that the kernel
gives, such a socket looks like one with honest data queued.

**Tried:** Taking the pinning away in the sandbox's own network, with those 8,000 fragments.

- Turning off scatter-gather on the loopback interface, so that the receiver gets a copy. The kernel refuses, with `EOPNOTSUPP`.
- `tcp_notsent_lowat=1`. A socket then holds back only 17 fragments, and 21 MB were pinned. But as soon as the fragments were sent, which a small MTU brought about, they pinned 250 MB in the receivers' queues.

Killing on the estimate alone would kill honest uploads whenever anyone else makes the machine lose memory.

**Test:** `test_a_sandbox_that_pins_pages_with_larger_fragments_is_killed_too`, expected to fail. Its fragments have 400 bytes. With 100 the sandbox was killed on Linux 6.1, where a packet's own structures take 1,280 bytes and not 832, so that its packets looked like scraps.
