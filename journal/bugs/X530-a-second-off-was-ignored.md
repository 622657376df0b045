# A second migration's `OFF` was ignored, and its rebuild deleted rows

Status: fixed. The fix below and its test went with [the dialect's emulation](../foreign-keys-in-sqlalchemy.md#what-replaced-it).

Found by: the tester of the mends to SQL.

**How it showed.** Two migrations in one transaction left none of three child rows. X490's fix caused it.

**Cause.** After a write, only `ON` was applied.

**Fix.** In a framework's transaction, `OFF` always holds. [One rule](../foreign-keys-in-sqlalchemy.md) has since replaced this fix.

**Test.** `test_sqlalchemy_turns_foreign_keys_off_for_a_rebuild`.

**Cost.** An `OFF` after a write holds, where `sqlite3` ignores it.

**What its tester tried.** Fourteen sequences, beside `sqlite3` and 0.5. `OFF` held in each, but now outlasts its transaction (X540).
