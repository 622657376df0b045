# A migration's `OFF` and `ON` left foreign keys off

Status: fixed. The fix below and its test went with [the dialect's emulation](../foreign-keys-in-sqlalchemy.md#what-replaced-it).

Found by: the second tester of SQL's fixes. The fix of X440 caused it.

**How it showed.** The pooled connection acked orphans, where 0.5 kept its keys.

**Cause and fix.** The `ON` was ignored after a write, as by `sqlite3`. It now undoes its own transaction's `OFF`. [One rule](../foreign-keys-in-sqlalchemy.md) has since replaced this fix.

**Test.** `test_sqlalchemy_turns_foreign_keys_off_for_a_rebuild`, in `bindings/tests/sqlite/test_frameworks.py`.
