# SQLAlchemy ignored `PRAGMA foreign_keys = OFF`, and a table's rebuild deleted its children's rows

Status: fixed

Found by: a tester of the clients. Release 0.5 has it.

**How it showed.** A migration, also Alembic's, turned the keys off and rebuilt a parent table. Every call succeeded, and `DROP TABLE` cascaded.

**Cause.** The dialect begins a transaction before any statement, and SQLite ignores that pragma within one. `sqlite3` begins only before a write.

**Fix.** In a transaction that the dialect has begun, the engine applies the pragma itself.

**Rejected.** Running it before the `BEGIN`, since a migration tool reads its own table first. Ignoring it after the first write, as `sqlite3` does: the
migration's closing `ON` would be lost, and the pool would keep a connection without keys.

**Test.** `test_sqlalchemy_turns_foreign_keys_off_and_on_for_a_rebuild`, in `bindings/tests/sqlite/test_frameworks.py`.

**Cost.** None.
