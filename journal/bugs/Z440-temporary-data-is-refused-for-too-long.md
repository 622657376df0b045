# A refused temporary table never rolls back, and a sort that fits is refused

Status: open
Found by: a tester of the clients

**How it shows.** After a temporary table of 108 MB was refused on a disk of 400 MiB, that connection could not read or drop any other. A table of 240
MB on 700 MiB could be sorted once, and the next three sorts were `too_large`.

**Cause.** `Scratch::resize` writes before it frees, and that fails while the files are over their limit. `overflow_if_it_can` goes by `room_on_disk`,
which still counts the first sort's dead data.

**The fix to try.** Check the limit only for a write that adds a block. In a volume that has spilled, send the write, and let the volume say whether
it can ever fit.

**Test.** `known_issue_a_refused_temporary_table_leaves_the_others_readable`. None shows the second sort.
