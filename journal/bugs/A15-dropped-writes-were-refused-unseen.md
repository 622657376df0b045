# Dropped writes were refused unseen

Status: fixed

Found by: the review of release 0.3, by reading.

**How it showed.** A program dropped the futures of 100 large puts, and a later call succeeded, which the manual says proves
their acks. 35 had been turned away at the backlog's limit.

**Cause.** A refusal lived only in its future.

**Fix.** Dropping a refused write unseen ends the instance with `DroppedWrite`. From the drop on no call succeeds, on any
thread, even one that was in flight.

**Tests.** `no_call_on_any_thread_succeeds_after_a_refused_write_was_dropped_unseen` and the two tests after it, in
`crates/sdk/tests/volume/handles.rs`.

**Cost.** The instance ends, with exit code 1. That includes a server which cancels a write to a full volume before the mesh
has confirmed the refusal, and a C program that frees a queue with a refused write in it. It also includes a loop that leaves at
its first error and drops other refused writes, so the manual's loop now takes every result first.

**What failed.** The first fix excused a thread that had been given any failure since the refusal, to spare that loop. The
failure could be another task's (F91). The SDK sees the same poll and the same drop in both cases, since a drop has no waker to
name its task. So no exception is sound.

**Rejected.**

- Failing only the next call. Another thread's call could take the error, and a retry would succeed.
- Making a write past the backlog's limit when its future is dropped. Calls in between have seen the volume without it, the
  backlog would have no bound, and a value that is too large can never be made.
- Holding back later calls while a refused write's future is still held. A program that goes through its futures and repeats
  each refused write would never get past the first. A future that is held can still tell its outcome, and the promise is about
  those that cannot.
