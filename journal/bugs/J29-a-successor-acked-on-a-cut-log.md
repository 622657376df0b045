# A bare successor acked a state that the next boot refused

Status: fixed

Found by: a tester of the fix of J26, which caused it. No release has it.

**How it showed.** A program appended to a log, synced it itself, and replaced an index, with no `include`. A successor booted while the old instance
still ran. A backup was copied over the log. The successor acked a write, and the next boot ended `corrupt`.

**Cause.** An advance announced only the files that its draft had created or included. The locks kept the log's first end, and the successor checked no more.

**Fix.** The locks are gone. A successor again holds a log to all of its data, and stops with `io`.

**Test.** `no_successor_acks_once_a_backup_has_overwritten_a_log_that_no_draft_included`, in `crates/sdk/tests/bare/writes.rs`. With the locks the write was acked.

**Cost.** [J26](J26-an-old-instances-cut-ended-its-successor.md) is open again.
