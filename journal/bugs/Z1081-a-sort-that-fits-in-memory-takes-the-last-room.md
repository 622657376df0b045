# A sort that fitted in memory took a volume's last room

Status: fixed
Found by: a tester of SQL

**How it showed.** With 28 MiB of room, an insert of 8 MB was `too_large` beside another connection's sort of 60 MB.

**Cause.** Since the fix of [Z440](Z440-temporary-data-is-refused-for-too-long.md), blocks that could stay in memory were offered to the volume until it refused one.

**Fix.** They are offered only while the volume has room for twice what all temporary files may hold in memory.

**Test.** `a_temporary_table_that_fits_in_memory_leaves_the_last_room_alone`.

**Cost.** With under 192 MiB of room, temporary files use all of their 96 MiB of memory.

**What its tester tried.** Its script passed. No other route was tried.
