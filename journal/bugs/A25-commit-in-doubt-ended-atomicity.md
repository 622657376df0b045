# With `autocommit=False`, one commit in doubt ended all atomicity

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** On Python 3.12, after a commit in doubt, a `with db:` block that failed at its second statement kept its first.

**Cause.** A failed `COMMIT` leaves no transaction open, and `sqlite3` then does not send its next `BEGIN`.

**Fix.** The package's `commit` and `rollback` begin again whenever that mode finds no transaction open.

**Test.** `test_without_autocommit_a_commit_in_doubt_is_followed_by_a_new_transaction`, in `bindings/tests/sqlite/test_failures.py`.
Before Python 3.12 it sets the attribute itself.

**Cost.** None.

**What failed.** The first fix kept `sqlite3`'s own `__exit__`, which [hid the commit's error](F08-with-block-hid-a-sql-commit.md).
