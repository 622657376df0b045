# Beside an unfinished query, Django's debug log still hid a commit

Status: fixed
Found by: a tester of the clients, after the fix of F04

**How it showed.** An update inside a loop over `.iterator()` met an outage. It raised an error that was not in doubt, and was saved.

**Cause.** The last step of Django's `SELECT QUOTE(?)` looks like a step of the open query, which may show the unacked commit.
So it was confirmed, and that failure took the place of the commit's.

**Fix.** While such a statement is unfinished, that failure is in doubt, as the connection's commit is. Exempting the step was
not built: nothing tells the guard which statement is stepping, so the open query could have shown the commit.

**Test.** `test_djangos_debug_log_hides_no_commit_beside_an_open_query` in `bindings/tests/sqlite/test_frameworks.py`.

**Cost.** The call waits for a second timeout.
