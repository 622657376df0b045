# `order submit` called a pending revocation not pending

Status: fixed
Found by: the tester of the fixes for several cells

**How it showed.** The operator withdrew a revocation, and deleted each file that the commands named. A recovery then revoked the machine.

**Cause.** Since X41, `order submit` also writes `every-cell/floors`, and three messages knew only the cell's own file.

**Fix.** They go by all of its files.

**Test.** `no_host_hides_that_a_revocation_is_only_pending`, in `crates/cli/tests/cluster/placement/late_changes.rs`, checks the first message.

**Cost.** None.

The tester's script passes as a copy that allows a named file to be gone, since a withdrawal now removes them itself.
