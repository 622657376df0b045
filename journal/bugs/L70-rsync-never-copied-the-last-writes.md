# The runbook's `rsync` never copied a volume's last writes

Status: fixed

Found by: a tester of the operator's tools. Release 0.3 has it too.

**How it showed.** A volume was copied while its program ran, as a mirror does. The program acked three more writes and was stopped. The runbook's `rsync -a` then exited 0,
but the copy booted `stale`, in 13 moves of 16, however often it was repeated. With the old host gone, the volume would have been lost.

**Cause.** A log is padded with zeros, so an append keeps its size. `rsync` skips a file whose size and time, in whole seconds, are those of the copy.
The manual's tests stand in for `rsync` with `cp`, which skips nothing.

**Fix.** The runbook's two copies use `--checksum`, and it keeps the old directory until the new host has booted. The advice on mirrors, and on copying a node's log, names the flag too.

**Test.** `the_last_copy_has_the_writes_that_followed_an_early_copy_within_a_second`, in `crates/cli/tests/cluster/host_moves.rs`, uses the real `rsync`. With the old runbook it ends `stale`.

**Cost.** `rsync` reads each file on both sides.

**Rejected.** Growing the file at each append, which would bring back a sync of its metadata with each write. A boot still refuses such a copy, so no wrong state is served.
