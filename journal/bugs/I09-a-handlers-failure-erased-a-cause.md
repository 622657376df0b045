# A handler's failed statement erased the cause of a commit in doubt

Status: fixed

Found by: a tester of the fixes of I01 to I05

**How it showed.** A signal came while `commit` waited in an outage, and its handler's write failed too. The commit landed, but
`cause` gave None.

**Cause.** The thread has room for one cause, and the handler ran before the first was moved to its exception.

**Fix.** Code that cuts into a thread has a cause of its own. `tg_sqlite_pause_withholding` sets the thread's cause aside, and brings it back at the
pause's end. Each collection and each handler (J01) runs inside such a pause. An error that leaves a handler takes its cause along. It holds for blobs
and plain cursors, on either side.

**Tests.** `test_a_handlers_failure_leaves_the_cause_of_another`, `test_code_that_cuts_in_leaves_a_commit_in_doubt` and
`test_an_error_that_leaves_a_handler_has_its_own_cause`, in `bindings/tests/sqlite/test_signals.py`. The last passes on the old code too, and guards the fix.

**Cost.** See J01.

**What failed.** At first each call of a `tallyguard.Connection` moved the cause to the exceptions that were being handled. A blob or a plain cursor calls
nothing of the package, so it still replaced the cause, and that fix brought I15. It is deleted.

**Not built.** A cause for each connection, which a handler's blob on the same one would replace. Never letting a lesser cause replace one in doubt: the
handler would take that for its own.
