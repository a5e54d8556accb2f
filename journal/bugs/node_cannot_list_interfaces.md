# Node's `os.networkInterfaces()` threw

**Showed:** It threw `ERR_SYSTEM_ERROR` in every start, so `require("uniqid")` failed the init.

**Cause:** `getifaddrs` needs netlink, which a sandbox is refused. Node was thought to take that error for an empty list.

**Fix:** The preloaded library answers `getifaddrs` with the loopback interface. The filter of system calls is unchanged.

**Test:** `test_node_lists_the_loopback_interface`.

**Cost:** None. The list has no hardware address, so an ID that is made only of that, the pid and the time, as `uniqid`'s is, can be the same in two sandboxes.
