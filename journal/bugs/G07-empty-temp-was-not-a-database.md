# An empty `temp` became "not a database"

Status: fixed

Found by: a tester of the second fixes to SQLite

**How it showed.** After `PRAGMA integrity_check` or `ATTACH ''`, a `BEGIN IMMEDIATE` that wrote nothing and then one that
wrote, the connection failed for good. No saved row was lost. Release 0.3 had it too.

**Cause.** The first transaction made the empty database's first page, only in the cache. The guard then gave the database a
file. By SQLite's source, the next commit marked the page clean without writing it, and the guard dropped it from the cache.

**Fix.** `BEGIN IMMEDIATE` and `BEGIN EXCLUSIVE` give such databases their files first, as any write does.

**Tests.** `test_an_empty_side_database_survives_a_transaction_that_writes_nothing`, in
`bindings/tests/sqlite/test_failures.py`.

**Cost.** If a side database can be given no file, that `BEGIN` is refused, and not only the first write.
