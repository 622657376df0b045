# A hook of SQLAlchemy's rollback hid a commit that was in doubt

Status: fixed
Found by: the tester of the fixes of SQL, names and the gate

**How it showed.** One stall failed a `COMMIT` and then a hook of the rollback that followed. The hook's error took the commit's place, and a retry paid twice. Release 0.7 has it too.

**Cause.** The fix of X332 wrapped only the commit and the closes.

**Fix.** The rollbacks of sessions and of connections are wrapped too.

**Test.** `test_nor_does_one_that_meets_a_stall_even_in_the_rollback_of_a_commit_in_doubt`

**Cost.** A hook's failure in any rollback is in doubt.

**What its tester tried.** The first script passes, and so do the pool's `checkin` and `reset` hooks. An engine's `handle_error` hook still hides a Core commit that is in doubt (Z614).
