# On a full disk, a large `DELETE` is never taken, and a sort stays in memory

Status: fixed
Found by: driving SQL on a full disk

**How it showed.** A table of 250 MB had filled a disk of 400 MiB. Deleting every second row gave `unavailable` three times out of three, with advice to try again. Deleting 99 rows, or all of them, worked. Sorting the table took the process to 430 MiB.

**Cause.** Until it commits, that transaction needs room for a second copy of each page that it changes, which is more than the reserve. A temporary file goes to the volume only if there is room, and otherwise may take 1 GiB of memory.

**Fix.** A refused write of a deletion now waits for the merges and is repeated, until the volume takes it or says that it never will. That error is `too_large`, and says to delete fewer rows.
The transaction cannot be made to fit, since it must be able to roll back. Before, only a transaction of several writes waited, and its error spoke of the volume's size.

All of a volume's temporary files now share 96 MiB. Past that they overflow, in a small volume too, or fail with `too_large` if the disk has no room.
On the same disk, the sort is refused after a second and the enclave peaks at 202 MiB. The tests are in `sqlite/src/storage/tests.rs`.
