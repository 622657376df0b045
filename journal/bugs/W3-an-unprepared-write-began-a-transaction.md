# A write that could not be prepared left a transaction open, and later work was lost

Status: fixed

Found by: the tester of SQL.

**How it showed.** In Python, `DELETE` from a missing table began a transaction. A later `DROP TABLE` joined it, and a restart undid that.

**Cause.** The engine began before it prepared, and `sqlite3` does the reverse.

**Fix.** It prepares, begins and binds in `sqlite3`'s order. So a value that cannot be bound now leaves a transaction open, as there. A `stage` that is refused begins none.

**Cost.** A first write whose value cannot be bound waits for the mesh before it raises.

**Tests.** `a_write_that_cannot_be_prepared_begins_no_transaction` in `crates/sqlite/tests/sealed/transactions.rs`, and `test_each_program_ends_as_it_does_with_sqlite3` in `bindings/tests/sqlite/test_like_sqlite3.py`.

**What its tester tried.** 300 random programs of 40 calls, with missing tables, values that cannot be bound, savepoints and three isolation levels, matched `sqlite3` in rows and in what stayed open. The class of a binding's error was not compared. W56's first script passes. 13 writes that cannot be prepared, under four isolation levels, by `execute` and three forms of `executemany`, matched `sqlite3` in the class of the error and in what stayed open.
