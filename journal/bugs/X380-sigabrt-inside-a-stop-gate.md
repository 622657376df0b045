# SIGABRT to a thread that is writing the log keeps its node from parking

Status: fixed

Found by: the tester of aborts

**How it shows.** The tester paused nodes until the log's writer held its stop gate, about one pause in a few thousand, and signalled that
thread. The node exited after 4 s with no baton, and the cell stayed closed.

**Cause.** The handler sleeps with the lock held, and the stopping thread needs it. Any other lock that the stop needs did the same, such as the
allocator's or the logger's. That would explain why SIGABRT just after SIGTERM sometimes took 4 s.

**Fix.** This was the third bug in parking on aborts, so there is now one rule: only a thread that cannot go on waits for the stop. The handler
waits if the node raised the signal itself, and otherwise asks for the stop and returns. Y72's case for the stopping thread is deleted.

**Test.** `a_thread_that_is_sent_sigabrt_goes_on`, in `crates/cli/tests/cluster/parking/mod.rs`.

**Cost.** None.

**What its tester tried.** The first script passes. For 150 s under load, all three nodes were sent SIGABRT again and again: at one thread, at every thread, in storms, and just after SIGTERM. The cell resumed each time, and none of 5,000 writes failed.
