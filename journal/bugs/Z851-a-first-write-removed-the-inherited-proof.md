# A first write removed the inherited proof before it had made its own

Status: fixed
Found by: the tester of the fix of [Z591](Z591-a-replaced-owner-leaves-no-proof.md), as a lead from reading the code

**How it showed.** A test took the files at each step of a launch's first write. Between the removal of dead files and the new log, they proved nothing of the last ack, so a recovery that lost it went unnoticed.

**Cause.** The log with only a header was among the dead files, which go first to make room.

**Fix.** It stays until the next checkpoint, or the first write of the next launch. Where a checkpoint would not fit it still goes first, since a deletion may need its block. [Z852](Z852-a-first-write-cuts-off-an-owners-proof.md) has what is left.
Removing it just after the first ack would hold up the second write, and a removal must not run beside a checkpoint.

**Test.** `a_later_launchs_proof_outlasts_a_crash_in_the_first_write`

**Cost.** One small file stays longer.

**What its tester tried.** Launches were killed at random within a millisecond of their first write, and no proof was lost and no false alarm raised. Those kills were not aimed, so they may have missed the window.
