# Bytes in a buffer round a writer are not synced

Status: limit

Found by: a tester of [the bare writer](../bare-writer.md).

**How it shows.** A bare program wraps a writer in a buffer, and saves a state that needs bytes which it has not flushed. The state is acked. If the program ends before it flushes, or the power
fails before its next sync, the boot is `corrupt`. The manual has a rule against it, and release 0.6 is the same.

**Cause.** The SDK sees neither the buffer nor what the state means.

**Rejected.** Refusing an empty file would catch only some cases, and an empty log is sound. Refusing a sync while a new file's writer is open would break every program that follows the manual.
