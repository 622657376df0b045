# A node stays in `old_log` while a process is in the deleted directory

Status: fixed

Found by: the tester of the mends to left directories and hooks.

**How it showed.** A restart of the node ends it. Release 0.5 does not have it.

**Cause.** By reading, inotify reports the deletion only when the last reference goes.

**Fix.** None in 0.6.

**Test.** None in the project. The finder's script shows it.

**Since 0.7.** The lists of left directories are gone, and so are the tests named above. [A parked member resumes only in its own directory](../one-home.md), which `crates/cli/tests/cluster/parking/copies.rs` tests.
