# A fenced instance read a blob after a cascade that had been busy

Status: fixed

Found by: a tester of the third fixes to SQLite

**How it showed.** In C, inside `BEGIN`, a cascading `DELETE` was busy, and was stepped again to its end. After a takeover the old
instance opened a blob that its successor had replaced, and read it. It takes SQLite 3.40, and release 0.3 has it too.

**Cause.** SQLite traces the foreign key's action as a start, and no end for a resumed statement. So the guard took the write to be
running still, and the blob for a call inside it, which needs no confirmation of its own.

**Fix.** A write whose end may have no trace counts as running only while SQLite lists it as unfinished. Every part of the guard asks
through one function, so backups and `sqlite3_serialize` are covered too. The progress handler was not: see H62.

**Test.** `test_a_blob_is_confirmed_after_a_cascade_that_was_busy` in `bindings/tests/sqlite/test_steps.py`.

**Cost.** While such a write runs, the guard goes through the connection's statements at each use of a page.
