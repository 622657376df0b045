# A recovery node gave up when its keeper hung up

Status: fixed

Found by: CI, twice in one run on a crowded machine

**How it showed.** It ended with "the seat's keeper does not answer", for a connection that was reset.

**Cause.** A keeper that exits resets the calls in its queue, and it drops a caller that takes over a second. Which of these it was is not
known.

**Fix.** The node calls once more. Only an answer or a refused connection lets it go on, as before.

**Test.** `a_keeper_that_exits_with_a_call_in_its_queue_counts_as_gone`, in `crates/supervisor/src/keeper_socket.rs`.

**Cost.** None.

**What its tester tried.** Seven ways of pausing, stopping or killing the keeper during the call. No recovery node started beside a live
parked member. Once, with the keeper's supervisor killed, a node still had to be started again.
