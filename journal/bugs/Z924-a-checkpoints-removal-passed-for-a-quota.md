# On a disk that was half empty, a deletion was `too_large`

Status: fixed
Found by: a tester of the limits

**How it showed.** A small SQL volume had filled its disk, and deleted single rows. Just after a checkpoint, each deletion was refused for 2 s, with the advice to drop a table.

**Cause.** The reserve could not grow on the full disk. The old checkpoint was then removed, and the disk was asked how much it had free. A reserve that is short beside free room was taken for a quota.

**Fix.** That room must have been free before the try as well.

**Test.** `room_that_is_freed_during_a_question_is_no_sign_of_a_quota`.

**Cost.** Each question for the room opens the reserve once more.

**What its tester tried.** The first script passes, with 91,864 deletions. No other route was tried.
