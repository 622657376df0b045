# Dropped writes were refused unseen

Status: partly fixed

Found by: the review of release 0.3, by reading.

**How it showed.** A program dropped the futures of 100 large puts, and a later call succeeded, which the manual says proves
their acks. 35 had been turned away at the backlog's limit.

**Cause.** A refusal lived only in its future.

**Fix.** Dropping a refused write unseen ends the instance with `DroppedWrite`, and no call succeeds after that. There is one
exception: a thread that has been given a failure of the volume since that refusal. Otherwise the manual's own loop, with a
`?` in it, would turn a full backlog into an exit.

**Tests.** `no_call_on_any_thread_succeeds_after_a_refused_write_was_dropped_unseen` and the test after it, in
`crates/sdk/tests/volume/handles.rs`.

**Cost.** The instance ends, with exit code 1. That includes a server which cancels a write to a full volume before the mesh
has confirmed the refusal, and a C program that frees a queue with a refused write in it.

**Rejected.** Failing only the next call. Another thread's call could take the error, and a retry would succeed, so the
promise would still be false.

**What is left.** That exception also covers another task's failure on the same thread: see F91, which has the test.
