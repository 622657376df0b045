# A write that is dropped unseen ends a healing that waits for room

Status: open
Found by: reading the code; it has not been played

**How it would show.** A program sends writes and does not look at their results. While its healing waits for room, one is refused. The instance ends with
`DroppedWrite`, and the volume is lost. The next boot refuses with an alarm.

**Cause.** A refused write that nobody has seen ends the instance at once, since a later success would say that it was acked.

**Why it stays.** The healing could go on after the calls have begun to fail. But the error is fatal, so the program would exit all the same. This is a case of
[damage that is not healed in time](../../docs/understand/limits.md#damage-is-not-healed-in-time).
