# After its mesh directory is removed and copied anew, an agent can load half a config

Status: fixed where the relay owns its config or has `CAP_LEASE`; open under the shipped units if root owns it

Found by: the third tester of the cells' fixes. It is the rest of W44 and X125.

**How it showed.** The copy stalled for 13 s at a cell's end. The agent dropped the next cell, and a write failed.

**Cause.** The relay watches the new directory only from its next reading, and so misses that the file is open.

**What failed.** A relay that had not seen the writer finish kept the seats and cells that a cut could have taken, until their nodes stopped. That passed the script.
Believing only a rename also covered a killed copy, but no longer followed a last cell that is deleted in place. Believing a close too still missed a replaced directory,
a mounted file and a switched link ([X354](X354-a-relay-kept-dropped-seats.md)). P117 promises to follow all of those within a second, so it was undone.

**Rejected, on paper.** Dialling a dropped cell again when a program asks for it: an agent sends a gateway nothing for a cell that it does not offer. Marks round an exported config: edits and plain copies have none.

**Fix.** After a change of directory, the relay asks the kernel for a lease on the file, which is refused while anybody has it open for writing. That is exact, so P117 holds.

**What remains.** The kernel tells only the file's owner. Giving the units `CAP_LEASE` was rejected, since a relay could then hold up any writer on its machine for 45 s. That rest has no test, which would need two users.

**Test.** `a_copy_that_stalls_in_a_new_directory_is_at_work`.

**What the tester of the latest fix tried, before any later mending.** Its script passes, and the changes were read. Two users were not tried.

**Why the rest has no fix.** A relay that was not watching when the writer opened the file can learn of that writer only from a lease or from `/proc`, and the kernel refuses both to another user.
Without them, a stalled copy and a finished, shorter config look the same for as long as the stall lasts, and P117 gives the second one second. A watch on the parent does not help: the copy can open the file before the relay has watched the new directory.
