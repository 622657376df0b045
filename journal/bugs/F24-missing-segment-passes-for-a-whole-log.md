# A log with a missing or cut last segment was offered as whole

Status: fixed
Found by: a tester of the operator's tools, after the fix of A8

**How it showed.** A recovery from a bare majority, one of whose logs had lost its live segment, showed nothing amiss. The
true disk was then `mesh_behind`, and a backup of a locked limiter booted with three attempts.

**Cause.** Only a later frame that opened counted as damage.

**Fix.** A segment is synced at its full size before it gets a frame, and before the next is made. So one that is missing or
short is damage if it had a frame, or if a later one exists.

**Tests.** `the_last_segment_is_damaged_if_it_is_missing_or_short` in `crates/node/src/log/tests/damage.rs`, and the test after
it for a segment that a power cut left half made.

**Cost.** A copy whose segments were trimmed of their zeros counts as damaged.
