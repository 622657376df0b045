# A session that saved by a `RELEASE` was not in doubt

Status: fixed

Found by: the second tester of SQL's fixes. It is the rest of X443.

**How it showed.** Under `AUTOCOMMIT`, the hook of a session that had joined by a savepoint failed with no doubt.

**Cause and fix.** No commit ran. A `RELEASE` that ends the transaction now tells the sessions too.

**Test.** `test_nor_does_that_of_a_session_which_has_joined_a_used_connection`, in `bindings/tests/sqlite/test_frameworks.py`.
