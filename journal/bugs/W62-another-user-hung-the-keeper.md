# Any local user could hang a keeper

Status: fixed
Found by: the tester of the core

**How it showed.** Another user left a lingering socket in a call to each keeper. The parked cell then stayed closed for as long as that user liked.

**Cause.** The keeper's supervisor closed refused calls on its only thread, and such a close waits. The platform had the same fault (D08).

**Fix.** Refused connections go through the platform's `discard`, in both directions.

**Test.** `another_users_call_is_refused_though_it_carries_a_socket_that_never_closes`, in `crates/cli/tests/cluster/parking/strangers.rs`. It needs root.
As a unit test it hung once in about 100 runs: its shim was the test binary, which exits at once, so the last close could be the parent's.

**Cost.** A short-lived process for each refused call that has sent anything.

**What its tester tried.** Only the first case again.
