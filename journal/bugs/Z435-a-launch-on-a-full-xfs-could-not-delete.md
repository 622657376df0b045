# A launch on a full XFS could not delete

Status: fixed

Found by: a tester of large volumes

**How it showed.** Another program had filled an XFS. Each launch ended with `io` at its first deletion, beside a reserve of 60 MiB.

**Cause.** The launch had to create a marker before it synced its files, and did not use the reserve for that. XFS needs free blocks even for an empty file.

**Fix.** Since the fix of Z413, a launch goes on without a marker. Every file that a write needs is created through the reserve, which is now spent even before the volume has said how large it should be.

**Test.** `so_it_does_where_even_an_empty_file_needs_room`, in `crates/cli/tests/cluster/room.rs`.

**Cost.** None.

**What its tester tried.** Random kills and launches on a full XFS of 320 MiB could always delete, with keys and with SQL.
