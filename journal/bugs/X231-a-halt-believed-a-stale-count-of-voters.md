# A halt exited 0 on a stale survivor's count of voters

Status: fixed

Found by: the tester of the core.

**How it showed.** The survivor had missed `order voters 3`. Two silent seats passed for a minority of five, and later acked a write.

**Cause.** One node's count was believed.

**Fix.** A count above three holds only if a majority of that many voters shows it, with no change open.

**Tests.** `one_survivors_count_of_five_voters_does_not_make_two_silent_seats_a_minority`, in `crates/cli/tests/cluster/recovery/halts.rs`.

**Cost.** In a larger cell with few survivors and two silent seats, a halt now exits 3.

**What its tester tried.** Its script passes, and reading gave no other way to a false exit 0.
