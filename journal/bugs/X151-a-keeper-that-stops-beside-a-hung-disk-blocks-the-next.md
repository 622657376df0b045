# A keeper that is stopped beside a hung disk never ends, and no other can start

Status: open
Found by: the tester of the fix of W64

**How it shows.** A node whose disk hangs parks, and its keeper is then stopped. The node votes again on a sound disk, but has no keeper until the old disk answers. Changing the disk before stopping the keeper avoids it.

**Cause, from reading.** The keeper's supervisor stores the end file on the hung disk while it holds its addresses.

**A fix to try.** Store on another thread, and give up the addresses after a limit. Giving them up first would let a recovery node start before the end file is there.

**Test.** None in the project, since it takes a frozen file system.
