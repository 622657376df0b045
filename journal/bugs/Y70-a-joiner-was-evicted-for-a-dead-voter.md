# A joiner was dismissed for a voter that had just stopped

Status: fixed

Found by: CI, in three different tests

**How it showed.** Now and then a new node exited within 100 ms. Its supervisor would start it again, but those tests have none. The cause
showed once a failed test printed its nodes' logs.

**Cause.** One voter's word admits a node, and it may be the first to lose its link to the seat's old voter. The others take that one for
healthy for 300 ms more, and so evicted the joiner.

**Fix.** A healthy voter makes a learner useless only from 500 ms after the admission. It has then been heard since.

**Test.** `a_joiner_stays_though_most_voters_have_not_yet_missed_its_predecessor`, in `crates/mesh/tests/cell/membership.rs`.

**Cost.** A clone that is admitted during a hiccup stays a learner for half a second.

**What failed.** 200 repeats of two of those tests, at a load of 100, all passed. Reused process ids were a wrong guess. That this also
caused the failures of `replaced_nodes_that_wake_together_serve_nothing` and V84's second one is by reasoning, since their logs are gone.

**What its tester tried.** 33 rounds of a clone beside a voter that was paused for up to 1.3 s, under writes. Only pauses of 0.88 s or more
cost the voter its seat, as before, and no write failed.
