# A launch served on after its mount was aborted

Status: fixed
Found by: a tester of mounted programs

**How it showed.** Root aborted the launch's FUSE connection, as one does for a process that hangs on a mount. Every file call then failed, and a service told its client that an acked file did not exist.

**Cause.** `fuser` returns success when the connection ends, and the file server ended only on an error. It could not simply end on any return, since the program's own end unmounted the directory while its last replies were still held.

**Fix.** The file server holds a descriptor of the directory, so the mount outlasts the program and any end of the connection is a fault. Each confirmation of the owner then polls the device before it releases replies.
A reply that rests on a failed call was sent after the abort, so it never leaves. An idle launch looks five times a second, since its threads may all be waiting for the mesh. A thread that slept in `poll` would wake at every request.

**Cost.** One `poll` for each round of replies.

**Tests.** `no_reply_is_released_once_the_device_shows_an_error` and `a_launch_ends_once_its_mount_is_aborted`.

**What its tester tried.** Twelve aborts under a busy Redis, half of them with the nodes stopped, each ended the launch with 1 and lost no answered write. A launch that was killed with dirty mapped pages left no process behind.
