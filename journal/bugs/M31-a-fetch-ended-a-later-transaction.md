# On a full volume, a fetch ended a later transaction unseen

Status: fixed

Found by: a tester of the clients

**How it showed.** A full volume refused a write beside an open query, and `BEGIN` succeeded. A fetch then failed with no cause, and SQLite rolled the new
transaction back. The next insert committed alone, and `rollback` left it. A `SAVEPOINT` did the same, and so did an open blob.

**Cause.** SQLite's pager repeats its error until the query ends. The guard refused statements meanwhile, but let a transaction begin, and took its end for SQLite's own.

**Fix.** Such a transaction could never run a statement, so it has failed from its start. It says `rolled_back` until `ROLLBACK`.

**Test.** `test_what_was_open_during_a_refused_write_ends_no_later_transaction_unseen`, in `bindings/tests/sqlite/test_failures.py`, fails without the fix.

**Cost.** The `COMMIT` of that empty transaction fails too.

**Not built.** Refusing the `BEGIN`. With `autocommit=False`, Python begins again inside `rollback`, which would then fail.
