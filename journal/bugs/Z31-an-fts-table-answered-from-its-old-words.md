# An FTS table answered from its old words

Status: fixed

Found by: the author of the rebuild, and a tester.

**How it showed.** Another SQLite had made other words of a real number, and the volume had no room to rebuild them. A search then missed the row. It missed it for good
if the table took its rows from a view with a function that the first connection lacked.

**Cause.** A table that could not be rebuilt was left in use. One whose rows could not be read counted as checked.

**Fix.** [It is set aside](../setting-indexes-aside.md#fts-tables), as an index is.

**Tests.** `an_fts_table_is_read_but_not_searched_or_changed_until_it_is_rebuilt`, `it_is_not_searched_on_a_full_volume_either` and
`one_whose_rows_need_a_function_waits_for_that`, in `crates/sqlite/tests/sealed/no_room_to_rebuild.rs`.
