# `recover` kept a lossy draft after a seat's true disk was back

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** A seat started with its disk not mounted, and a plan was drafted with `--accept-damage`. The disk was mounted, and the node started again. `recover`
went on with the old plan, and a deleted key signed again.

**Cause.** A seat counted as read if its machine had made any offer, even an empty one.

**Fix.** Logs are compared, and not machines, as in [W47](W47-a-draft-outlived-a-returned-seat.md).

**Tests.** `a_plan_is_drafted_again_when_a_seat_that_offered_nothing_has_its_disk_back`, in `crates/cli/tests/cluster/recovery/late_logs.rs`. The test after it has a named seat go back and
forth between two disks, which voids no signature.

**Cost.** None beyond W47's.

**What its tester tried.** `recover --all`, with a bundle that was signed already. It held.
