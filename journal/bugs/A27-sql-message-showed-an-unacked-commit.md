# An error's text showed an unacked commit

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** With the mesh frozen, a statement that had queued behind an unacked commit failed as `unavailable`, with its
trigger's text "already unlocked". The host could then drop that commit, and had had a guess for free.

**Cause.** To share syncs, a statement ran on an unacked snapshot, and was confirmed after it had halted. SQLite then changes the
result code, and keeps the message.

**Fix.** A snapshot is confirmed after it is taken, and before SQLite sees it. That deleted the shortcuts for bulk loads, single
statements and updates in place, about 500 lines, with the twelve tests of those shortcuts.

**Tests.** `no_error_count_or_function_shows_a_commit_before_its_ack` in `crates/sqlite/tests/sealed/connections.rs` now reads
SQLite's message too. `threads.rs` runs ten connections through stalls and a takeover.

**Cost.** Outside closures, commits share no sync, each insert of a load takes a round trip, and a write that takes the lock is
confirmed twice. From Python on a loaded machine, 32 connections went from about 2,000 updates a second to 230 to 300, and a load from
150,000 rows a second or more to 3,700 to 5,200. Reads, closures and `executemany` of a list did not change beyond the noise.

**Not tried.** Keeping the shortcuts and hiding the message. They rested on the opcodes of SQLite versions that were never tested.
