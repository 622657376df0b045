# A proof that could not be left was never tried again

Status: fixed
Found by: the tester of the fix of [Z591](Z591-a-replaced-owner-leaves-no-proof.md)

**How it showed.** A vault deleted a key and was killed. The next launch only read, on a disk that was full for its first two seconds. It then idled and closed with room to spare. After a recovery that lost the deletion, the key signed.

**Cause.** The launch forgot its debt before the attempt, and the disk swallowed the error. A program with its own files tried again only at its close, and not even then if the directory's sync had failed.

**Fix.** Both keep the debt, and try again after each idle second and once at the close. The host is told of the first failure only.
The proof takes none of the room that the volume holds for deletions, since a deletion needs it more.

**Test.** `a_proof_that_could_not_be_left_is_tried_again_until_the_close`, and `a_proof_that_could_not_be_left_is_tried_again` for a program with its own files.

**Cost.** One wake-up and one failed creation each second, while a proof is owed on a disk that takes no file.

**What its tester tried.** Its script passes. Random launches on full and read-only disks were followed by two recoveries: all 48 volumes with one copy that lost their last ack were refused, and all 48 that lost no write booted with the right value.
