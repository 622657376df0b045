# Django's `executemany` saved a generator's last row every time

Status: fixed

Found by: the tester of the drivers, on release 0.5

**How it showed.** A generator filled in one dict for three payouts, and the last was saved three times.

**Cause.** `list(rows)` kept three references to it.

**Fix.** Only the first row is read ahead, and it is bound before the next is asked for.

**Test.** `test_django`, in `bindings/tests/sqlite/test_same_programs.py`.

**Cost.** None.

**What its tester tried.** The first script, and a reading of the change.
