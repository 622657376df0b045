# A migration's closing `PRAGMA foreign_keys = ON` made the next rebuild delete rows

Status: fixed. The fix below and its test went with [the dialect's emulation](../foreign-keys-in-sqlalchemy.md#what-replaced-it).

Found by: the tester of SQL's fixes. The fix of X400 caused it.

**How it showed.** The keys were off by default, and `sqlite3` ignores that `ON`. Here it held, so the next `DROP TABLE` cascaded.

**Cause.** The engine obeyed the pragma anywhere in the dialect's transaction.

**Fix.** It obeys it just where `sqlite3` would have no transaction: before the first write, and outside savepoints. [One rule](../foreign-keys-in-sqlalchemy.md) has since replaced this fix.

**Test.** `test_that_pragma_works_just_where_it_does_on_sqlalchemys_own_driver`, in `bindings/tests/sqlite/test_frameworks.py`.

**Cost.** None.
