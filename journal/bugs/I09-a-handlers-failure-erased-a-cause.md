# A handler's failed statement erased the cause of a commit in doubt

Status: partly fixed

Found by: a tester of the fixes of I01 to I05

**How it showed.** A signal came while `commit` waited in an outage, and its handler's write failed too. The commit landed, but
`cause` gave None.

**Cause.** The thread has room for one cause, and the handler ran before the first was moved to its exception.

**Fix.** Each call of a `tallyguard.Connection`, and each closure, first does that move for the exceptions that are being
handled.

**Tests.** `test_a_handlers_statement_and_the_call_around_it_do_not_disturb_each_other`, in
`bindings/tests/sqlite/test_signals.py`.

**Cost.** None.

**Still open.** A handler that fails on a blob, or on a plain `sqlite3.Connection` or `sqlite3.Cursor`, calls nothing of the
package, and still replaces the cause. `test_known_issue_a_handlers_plain_cursor_leaves_the_cause_of_a_failure` shows it.
Not tried: taking the cause in the first call of each `except`, before Python looks for a signal.
