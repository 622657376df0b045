# A closure's script could not turn foreign keys off, and deleted rows

Status: fixed

Found by: the tester of the clients.

**How it showed.** `tx.executescript` turned the keys off and rebuilt a table. Its children's rows were deleted. An `asyncio` script's `page_size` was ignored too.

**Cause.** SQLite ignores those pragmas in a transaction. `sqlite3` commits before a script, but a closure cannot.

**Fix.** In every language, a closure refuses such a script before any of it runs, if the keys are on. An `asyncio` script sets `page_size` and
`auto_vacuum` before its transaction.

**Tests.** `a_change_of_foreign_keys_is_refused_in_a_closure`, in `crates/sqlite/tests/sealed/closures.rs`, and
`test_a_script_sets_the_layout_of_a_new_database`, in `bindings/tests/sqlite/test_asyncio_sql.py`.

**Cost.** Such a script must turn the keys off first. The pragma as a lone statement is still ignored, as on a plain file, since Django relies on that.

**What its tester tried.** Four spellings were refused. The part for `asyncio` found X320.

**Since then.** A closure refuses [any change of that setting](../foreign-keys-in-sqlalchemy.md#what-replaced-it), as its statement is prepared.
