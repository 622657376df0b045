# Django's debug log hid a commit

Status: fixed

Found by: a tester of the clients

**How it showed.** With `DEBUG = True` and one outage, an update raised "neither in doubt nor rolled back", and was saved.

**Cause.** After each statement Django runs `SELECT QUOTE(?)` in a `finally`. Its timeout took the place of the statement's own outcome.

**Fix.** A statement of exactly that form reads nothing, and asks no mesh. Any statement that runs inside it is confirmed.

**Test.** `test_djangos_debug_log_does_not_hide_a_commit_in_doubt`, in `bindings/tests/sqlite/test_frameworks.py`.

**Cost.** A fenced instance can still quote its own parameters.

**Not built.** Skipping every query that opens no database. That would depend on opcodes, and `SELECT 1` is a common check of health.
