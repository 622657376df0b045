# An idle cell passed `/readyz` with a broken disk

Status: fixed

Found by: a tester, by reading; a developer then showed it with real processes

**How it showed.** One voter's disk hung while nothing was written. Every node stayed ready, so a rollout would have stopped another
voter, and the cell would have stalled.

**Cause.** Only a write finds such a fault, and an idle node only checked that its files were in place.

**Fix.** A node that has synced nothing for a second writes and syncs an unused block of its segment. The outcome counts as any
write's does. An empty frame would have grown the log with no checkpoint to end that.

**Test.** `a_disk_that_hangs_in_an_idle_cell_is_named_before_another_voter_is_stopped`, in `node/disks.rs`.

**Cost.** One sync a second on an idle node, which shows in `sync_seconds`. A fault still takes up to 2 s to show.
