# On a full disk, a large `DELETE` is never taken, and a sort stays in memory

Status: open
Found by: driving SQL on a full disk

**How it showed.** A table of 250 MB had filled a disk of 400 MiB. Deleting every second row gave `unavailable` three times out of three, with advice to try again. Deleting 99 rows, or all of them, worked. Sorting the table took the process to 430 MiB.

**Cause.** Until it commits, that transaction needs room for a second copy of each page that it changes, which is more than the reserve. A temporary file goes to the volume only if there is room, and otherwise may take 1 GiB of memory.

**Fix.** None yet. The refusal should say that the transaction is too large for the room.
