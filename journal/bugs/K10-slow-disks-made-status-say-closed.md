# `status` called a cell with slow disks closed, while it served

Status: fixed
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

**Cost.** One host that hides its fault can turn `CLOSED` into `DEGRADED`. A node's own log and metrics still say `disks_stalled`.

## Syncs of 500 ms or more

A node then says `hung` between its writes, so the cell was still called closed at times (29 of 161 at 600 ms).

**Fix.** One answer cannot tell a slow disk from a hung one. So before the tool calls a cell closed for `hung` disks, it asks again for up to
5 s. A node that reports no fault at any time in those counts as writing. Nodes are unchanged, so this holds for those of 0.3 too.

**Tests.** `a_cell_is_not_called_closed_if_most_disks_finish_a_write_while_it_is_watched` fails without the fix, and the test after it keeps hung disks
`CLOSED`. On three real nodes under load, with each group of writes held for 2 s, `CLOSED` fell from 65 answers of 125 to none of 66. With
disks that hung, every answer was still `CLOSED`.

**Cost.** Where most disks hang, `status` takes 5 s longer, and so does the error of a command that asks why the cell did not answer.

**Rejected, on paper.** Having the node count each sync as progress, which the earlier expected-to-fail test asked for. That only moves the limit to syncs of
1 s. The node's `hung` means what the manual says, that no write has finished for a second, so that test is gone.

**What is left.** A disk that finishes no write in about 6 s counts as hung. Any wait has such a limit, since until a sync ends the two look the same. Under load a
write takes two such turns, which is more than a program's default 10 s. During a change of voters no view says which seats are in which set.

## The third bug, and the redesign

Both fixes above are deleted, with their tests. `status` now waits for an answer that the cell signs, and no report of a disk ever makes it
say `CLOSED`. See [status verdicts](../status-verdicts.md).

**Tests.** `slow_disks_do_not_close_a_cell_even_during_a_change_of_voters` in `crates/ops/src/asking/status/tests.rs`, and
`a_cell_with_slow_disks_is_proved_to_serve_while_its_voters_change` in `crates/cli/tests/cluster/verdicts.rs`.
