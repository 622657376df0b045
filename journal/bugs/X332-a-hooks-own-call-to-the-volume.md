# A hook of SQLAlchemy's plain `commit` that calls the volume itself fails with no doubt

Status: open

Found by: the second tester of volumes. Release 0.5 has it.

**How it shows.** An `after_commit` hook calls `volume.get` or the driver during a stall. The error leaves `commit` with that call's flags,
and a retry pays twice.

**Cause.** The dialect sees only SQLAlchemy's own statements, and no event wraps a session's hooks. Only replacing `Session.commit` would
reach it, which was not tried. `transact` is not affected.

**Test.** `test_known_issue_so_does_a_plain_commits_hook_that_calls_the_volume`, in `bindings/tests/sqlite/test_frameworks.py`.
