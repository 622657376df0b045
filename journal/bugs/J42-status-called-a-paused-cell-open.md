# On slow links, `status` called a cell open just after its majority was paused

Status: fixed

Found by: a tester of the fix of I26

**How it showed.** With voters 300 ms apart each way, two of three were paused. A `status` that began at once said `DEGRADED`, with no
margin. One that began half a second later said `OUT OF REACH`.

**Cause.** Since [I26](I26-status-called-a-slow-cell-closed.md), a node counts a peer whose echoes still arrive. Those were already on
their way, and the node cannot tell that within its roll call.

**Fix.** If fewer than a majority of the voters answer the tool, others are silent, and the cell is said to be open, the tool asks once
more. It has waited a second for the silent ones by then, which is as long as a link may be quiet.

**Test.** `a_minority_that_still_hears_paused_voters_is_asked_again`, in `crates/ops/src/status/tests.rs`.

**Cost.** `status` takes a second longer from a workstation that reaches only a minority of a cell that serves.
