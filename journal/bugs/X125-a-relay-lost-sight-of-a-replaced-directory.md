# A relay whose directory was replaced loaded a half-copied config

Status: fixed
Found by: the second tester of the fixes for several cells

**How it showed.** W44 came back after the mesh directory had been swapped by two renames.

**Cause.** The relay watched the directory that it had found at its start.

**Fix.** It renews the watch at each reading.

**Test.** `it_follows_a_directory_that_is_replaced`, in `crates/cli/src/commands/relay/writers.rs`.

**Cost.** A few system calls, twice a second.
