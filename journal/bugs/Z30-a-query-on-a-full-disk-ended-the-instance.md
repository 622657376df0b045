# A query on a full disk ended the instance

Status: fixed

Found by: the author of the rebuild.

**How it showed.** A database had a wrong index of another SQLite's, and the host's disk was full. The first query of each launch failed with `io`, so no row could be read.

**Cause.** The query first rebuilt the index, and a write that finds no room ends the instance.

**Fix.** [A rebuild writes no more than the disk has room for](../setting-indexes-aside.md#a-full-disk), and otherwise leaves the index set aside.

**Tests.** `a_query_ends_no_instance_however_little_room_the_disk_has`, in `crates/sqlite/tests/sealed/no_room_to_rebuild.rs`, and
`test_rows_are_read_on_a_full_disk_and_the_index_is_rebuilt_once_it_has_room`, on a real file system.
