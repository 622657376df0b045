# A shared connection beside `transact` deadlocked Python

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** Threads shared a SQL connection while another called `volume.transact`. The interpreter hung for good.

**Cause.** A commit held SQLite's mutex and waited for the turn to write. The body had the turn and needed the GIL, whose holder
waited for that mutex.

**Fix.** The VFS's writes do not take the turn, since their keys are reserved and no body depends on them. A SQL write from inside
a body is still refused.

**Test.** `test_a_commit_does_not_wait_for_the_body_of_a_transaction_on_other_keys`, in `bindings/tests/sqlite/test_failures.py`.

**Cost.** A body that reads keys under `sqlite/` may see them change.

**What failed.** A lock for each connection passed the reproducer, and left the cycle for a plain `sqlite3.Connection`.
