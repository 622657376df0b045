# An image from inside a transaction had a malformed FTS index

Status: fixed

Found by: the tests of SQL from C.

**How it showed.** The image lacked the newest words. `integrity_check` also reported a false checksum after another connection's write.

**Cause.** Both are SQLite's own. FTS keeps words in memory until a savepoint or a commit, and FTS5's check trusts its cache.

**Fix.** `serialize` makes a savepoint first. `build.rs` has the check refresh that cache, as a query does.

**Cost.** One change to SQLite's source.

**Tests.** `an_image_from_inside_a_transaction_has_the_words_that_fts_has_yet_to_write` in `crates/sqlite/tests/sealed/backups.rs`, and `a_check_of_an_fts5_table_sees_another_connections_write` in `crates/sqlite/tests/sealed/backups.rs`.

**What its tester tried.** In the random programs, `serialize` inside transactions with FTS5 writes changed no count and no transaction's state. Those images themselves were not checked. 3,257 images were taken in and after random transactions on FTS3, FTS4, four kinds of FTS5 and R*Tree, with staged writes, savepoints, five page sizes and `auto_vacuum`. Each was restored, passed its check, and matched a model's words.
