# `recover` counted a replaced voter, and said that a lost cell could resume

Status: fixed

Found by: the tester of the core.

**How it showed.** A paused voter lost its vote to a spare. It woke beside one parked voter, and the two passed for a majority.

**Cause.** Each node that called itself a voter was counted.

**Fix.** One is left out if every parked node reports later rules that lack it. One host's word is not enough beside another parked seat.

**Tests.** `a_voter_that_was_replaced_unawares_makes_no_majority_with_a_parked_one`, in `crates/cli/tests/cluster/parking/recoveries.rs`.

**Cost.** None beyond X230's.
