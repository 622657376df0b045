# A store that counted as a new disk forgot the acks that it had noted

Status: fixed
Found by: the tester of the fix of [Z591](Z591-a-replaced-owner-leaves-no-proof.md)

**How it showed.** A vault deleted a key and was killed. The stores were stopped, and `chmod -R` went over them. After a recovery that lost the deletion, the key signed.

**Cause.** A broken seal made the store delete its whole history. That is right for what the history says of the disk, but an ack is a fact about the mesh.

**Fix.** The new history takes each volume's ack from any old one that parses. An old history can only understate it, and the store already ignores an ack whose write its files lack.
The old file is now removed only if the new one cannot be written, so that a crash between the two loses nothing. On a disk that takes no file, the acks are in memory until it does.

**Test.** `a_directory_that_counts_as_a_new_disk_keeps_its_acks`

**Cost.** One more reading of the history, at the start of a store that counts as a new disk.

**What its tester tried.** Its script passes. All 24 volumes with three copies that lost their last ack were refused, also after a chmod of running or stopped stores, and after killed stores were copied.
