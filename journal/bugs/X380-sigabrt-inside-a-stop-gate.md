# SIGABRT to a thread that is writing the log keeps its node from parking

Status: open

Found by: the tester of aborts

**How it shows.** The tester paused nodes until the log's writer held its stop gate, about one pause in a few thousand, and signalled that
thread. The node exited after 4 s with no baton, and the cell stayed closed.

**Cause.** The handler sleeps with the lock held, and the stopping thread needs it. No fix was tried, and it has no test. The handler could
return at once from any signal that another process has sent.
