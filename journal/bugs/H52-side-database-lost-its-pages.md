# `temp` or an attached database lost its rows under SQLite 3.40

Status: fixed

Found by: the developer of the fix of H51, by reading

**How it showed.** From C, a backup filled such a database, and a write that changed nothing followed. The connection then failed
with "file is not a database". From Python, the same write silently dropped a row of a temporary table, after
`PRAGMA temp.cache_size` had been raised and lowered. No sealed row was lost, unless the program copied from there.

**Cause.** That of G07. SQLite keeps a temporary database's committed pages out of its file while they are under a quarter of the
cache. If they are more at a commit that has changed nothing, 3.40 marks them clean without writing them. 3.55 does not. The guard
gives the database a file and shrinks its cache, which brought that about.

**Fix.** The guard sizes the cache once, and later settings are ignored. It is small for an empty database, so every commit
writes its pages. For a `temp` that a backup has filled, it is four times the largest file. An attached database is watched before
a backup can fill it (H51).

**Tests.** `test_what_a_backup_puts_in_a_side_database_stays` in `bindings/tests/sqlite/test_steps.py`, and
`test_a_temporary_table_survives_changes_to_its_caches_size` in `test_failures.py`. Both need 3.40 to fail.

**Cost.** `cache_size` has no effect on those databases. A `temp` that a backup has filled keeps its pages in the cache (A22).

**Ruled out.** Copying the pages into the file needs `sqlite3_serialize`, which many builds before 3.36 lack. A write of the guard's
own to `temp`'s header would expire the statement that is running.
