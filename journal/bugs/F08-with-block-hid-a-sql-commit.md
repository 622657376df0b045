# With `autocommit=False`, `with db:` hid a commit in doubt

Status: fixed

Found by: a tester of the clients

**How it showed.** The block raised "cannot rollback - no transaction is active", with no cause, and its transaction was saved.

**Cause.** After a failed commit, `sqlite3`'s `__exit__` sends `ROLLBACK`, whose error takes the place of the commit's.

**Fix.** The package has its own `__exit__`, built on its `commit` and `rollback`.

**Test.** `test_without_autocommit_a_commit_in_doubt_is_followed_by_a_new_transaction`, in `bindings/tests/sqlite/test_failures.py`.

**Cost.** None.
