# `status` called a cell with slow disks closed, while it served

Status: partly fixed (open for syncs of 500 ms or more)
Found by: a developer, on real processes, asking why the simulator's permits failed on slow disks

**How it showed.** Three voters took 400 ms for each `fdatasync`, and four programs wrote. No write failed, but `status` said `CLOSED` 129 times of 133.
At 250 ms it did so 7 times of 58.

**Cause.** A group of writes takes two syncs, and may wait for the group before it. So at 250 ms a write can wait a second, at which its node says that it does
not sync. A majority of those is `disks_stalled`, which the tool took for closed.

**Fix.** A node reports a fault once its disk has finished nothing for a second. While most voters report none, the tool takes the cell for open, with the
margin that the nodes give. The same runs now show no `CLOSED`. During a change of voters it cannot count both sets, and goes by the nodes' word.

**Permits.** The same second makes a voter unhealthy. An idle cell granted each permit within 5 s, at 250 and 400 ms. Under load one took 6 to 65 s at
250 ms, and at 400 ms all three exited 3. That is right, since a permit needs healthy voters. But the error did not name slow disks as a cause, and now does.

**Test.** `a_cell_whose_disks_are_only_slow_is_not_called_closed` in `crates/ops/src/status/tests.rs`.

**Cost.** One host that hides its fault can turn `CLOSED` into `DEGRADED`. A node's own log and metrics still say `disks_stalled`. Syncs of 500 ms
or more count as hung, so the cell is still called closed at times between its writes (29 of 161 at 600 ms).

**Expected to fail.** `known_issue_a_disk_that_syncs_every_600_ms_is_not_called_hung`, in `crates/node/src/disk/mod.rs`. It shows the node's
half, on a clock of its own. The test above shows that two such answers make `CLOSED`. No test slows a real disk.
