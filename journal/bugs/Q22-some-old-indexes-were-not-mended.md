# Some old indexes were not mended

Status: fixed

Found by: a second reading of the SQL engine, before its release, with 36 indexes that release 0.4 wrote on SQLite 3.40.

| How it showed | Cause | Fix |
|---|---|---|
| After `PRAGMA query_only` or `count_changes`, every query failed. | The mending ran under the program's settings. | It lifts the first, and allows the rows of the second. |
| With entries of 2 MiB, every query was `too_large`. | It looked at its transaction's size only after each 32 rows. | It counts the entries' bytes too. |
| The index of a table with the columns `rowid`, `oid` and `_rowid_` stayed wrong, in silence. | No query can name such a table's rowid. | That index gets a `REINDEX`, in one transaction. |
| An exception in the program's function, as from a signal, was swallowed, and its index stayed wrong. | Any failure of a function counted as lasting. | The first fails the statement. Only a second leaves the index unchecked. |

**Tests.** `a_function_that_fails_once_leaves_no_index_wrong_and_one_that_always_does_locks_nobody_out`, and
`a_connections_settings_neither_stop_the_mending_nor_are_changed_by_it` and the two after it, in `crates/sqlite/tests/sealed/other_versions.rs`.
