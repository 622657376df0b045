# `recover halt` exited 0 beside keepers of another data directory

Status: fixed
Found by: the tester of the fixes to recovery

**How it showed.** A parked majority's nodes were started with another `--data-dir` than their keepers'. `status` said `CLOSED`, and the halt exited 0. Started as usual, the nodes resumed.

**Cause.** A node was told that it had no keeper if none listened for its directory.

**Fix.** It is told so only if none listens for its seat either. Otherwise its keeper counts as silent, as in W7.

**Test.** `nodes_that_are_started_in_other_directories_than_their_keepers_are_not_called_empty`, in `crates/cli/tests/cluster/parking/recoveries.rs`.

**Cost.** None. A keeper of 0.5 does not listen for its seat.
