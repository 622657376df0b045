# A keeper that is stopped beside a hung disk never ends, and no other can start

Status: fixed
Found by: the tester of the fix of W64

**How it shows.** A node whose disk hangs parks, and its keeper is then stopped. The node votes again on a sound disk, but has no keeper until the old disk answers. Changing the disk before stopping the keeper avoids it.

**Cause.** The keeper's supervisor stored the end file on the hung disk while it held its addresses.

**Fix.** Another process stores it, and the supervisor waits 10 s for that. A thread was tried first. It freed the addresses, but kept the process from ending. A recovery node that asked for the file gets no answer then, and does not start. Giving up the addresses first would let one start before the file is there.

**Test.** `a_keeper_that_is_stopped_beside_a_hung_disk_makes_way_for_the_next`, in `crates/cli/tests/cluster/parking/disks.rs`. It needs root, to freeze a file system.

**Cost.** A disk that stalls for longer may never get the end file. The signers of a recovery must then vouch for that log.
