# SQLAlchemy ignored `PRAGMA foreign_keys = OFF`, and a table's rebuild deleted its children's rows

Status: fixed. The fix below and its test went with [the dialect's emulation](../foreign-keys-in-sqlalchemy.md#what-replaced-it).

Found by: a tester of the clients. Release 0.5 has it.

**How it showed.** A migration, also Alembic's, turned the keys off and rebuilt a parent table. Every call succeeded, and `DROP TABLE` cascaded.

**Cause.** The dialect begins a transaction before any statement, and SQLite ignores that pragma within one. `sqlite3` begins only before a write.

**Fix.** In a transaction that the dialect has begun, the engine applies the pragma itself, wherever `sqlite3` would have no transaction yet.

**Rejected.** Running it before the `BEGIN`, since a migration tool reads its own table first. Applying it always gave [X440](X440-a-closing-on-made-the-next-rebuild-cascade.md).

**Test.** `test_sqlalchemy_turns_foreign_keys_off_for_a_rebuild`, in `bindings/tests/sqlite/test_frameworks.py`.

**Cost.** If the `OFF` was in an earlier transaction, an `ON` after a write was ignored, as on a plain file. [One rule](../foreign-keys-in-sqlalchemy.md) has since replaced this fix.

**What its tester tried.** Nineteen spellings of the pragma agree with `sqlite3`, but for `0x1` and `300`, which turn the keys off. A migration's closing `ON`, which `sqlite3` ignores, now makes the next rebuild delete rows (X440). The two spellings are now read as SQLite reads them.
