# After `migrate` had met a busy lock, that thread's writes succeeded and none was saved

Status: fixed

Found by: the tester of the clients

**How it showed.** The next launch had neither the migration nor the later rows.

**Cause.** The editor's check of foreign keys met the lock too, so its transaction stayed open, and every later block was only a savepoint.

**Fix.** The backend has its own schema editor, which always leaves its transaction and turns the keys on. If that pragma fails, the
connection is closed, and the next has them on.

**Test.** `test_so_it_is_once_a_lock_has_failed_one`, in `bindings/tests/sqlite/test_frameworks_after_failures.py`.

**Cost.** None.

**What its tester tried.** The first script, and stalls elsewhere in a migration, which showed X283 and X284.
