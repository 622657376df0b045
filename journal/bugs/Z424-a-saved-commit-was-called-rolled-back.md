# The `sql` sample called a saved `COMMIT` rolled back

Status: fixed
Found by: a tester of the clients

**How it showed.** A transaction also changed a temporary table of about 96 MiB, on a full disk. `COMMIT` answered `rolled_back`, and the next launch had its row.

**Cause.** SQLite commits the sealed database first, and then failed to empty the temporary journal. Only `of_whole_call` put that in doubt, and `run_together` did not use it.

**Fix.** Every statement, paused or not, ends in `SqlSession::conclude`. If that statement has sent a commit, its error is in doubt, even one of SQLite's own. A lone `OR FAIL` statement keeps its constraint's error, since it commits its earlier rows on a plain file too.

**Test.** `a_commit_succeeds_though_temporary_files_have_no_room_left`. It showed the error in doubt until [Z440](Z440-temporary-data-is-refused-for-too-long.md) was fixed. Emptying a journal now cannot fail, so that commit succeeds, and no other way to fail after one is known.
So `a_commit_that_was_sent_fails_only_in_doubt` plants a failure of the volume and one of SQLite, after a `COMMIT` and after a lone statement.

**Cost.** None.

**What its tester tried.** Its script passes. `OR FAIL` keeps its constraint's error and earlier rows, and another error under it saves nothing.
