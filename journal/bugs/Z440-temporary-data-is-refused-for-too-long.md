# A refused temporary table never rolls back, and a sort that fits is refused

Status: fixed
Found by: a tester of the clients

**How it shows.** After a temporary table of 108 MB was refused on a disk of 400 MiB, that connection could not read or drop any other. A table of 240
MB on 700 MiB could be sorted once, and the next three sorts were `too_large`.

**Cause.** `Scratch::resize` writes before it frees, and that fails while the files are over their limit. `overflow_if_it_can` goes by `room_on_disk`,
which still counts the first sort's dead data.

**Fix.** Shrinking a temporary file cannot fail, and removes what it cuts from the volume. Only a write that adds a block is refused, and one within the file's length may take 48 MiB more.
Temporary data is offered to the volume, which says whether it fits.

**What failed.** With that alone the second sort waited for a minute, and was `unavailable`. Its own snapshot kept the segments with the first sort's dead data. A reader that waits for room now
moves to a newer snapshot, unless its database has had a commit since.

**Tests.** `a_refused_temporary_table_leaves_the_others_readable`, `a_rollback_removes_a_temporary_table_from_the_volume` and `a_sort_gets_the_room_of_dead_data_that_its_own_snapshot_has`.

**Cost.** A sort on a tight disk waits for merges.

**What its tester tried.** A refused update of a large temporary table rolled back and left the others readable, and a launch removed what a kill had left on a full disk. But a sort that fits in memory now takes a volume's last room (Z1081), and a refused temporary table keeps the volume full until its connection touches `temp` again (Z1082).
