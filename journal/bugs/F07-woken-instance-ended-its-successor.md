# An old bare instance ended its successor

Status: fixed

Found by: a tester of the clients.

**How it showed.** A successor's loader opened a file that an acked state had retired. The old instance woke and removed it,
and the successor's first write failed with `io`.

**Cause.** Every opened file counted as needed, and nothing on the disk said which were retired.

**Fix.** Before an advance, the names of the files that it retires go into a list beside them, which is named for that state. A
successor does not check a file that an acked state lists. A list goes with the last of its files, or at the next claim.

**Tests.** In `crates/sdk/tests/bare/writes.rs`: `an_old_instance_that_removes_what_it_had_retired_does_not_stop_its_successor`,
and `a_list_of_retired_files_stays_for_every_successor_until_the_last_of_them_has_gone`.

**Cost.** Each advance that retires anything makes one small file and removes it, with no sync. Release 0.3 ignores the file. On a
disk with no room for it, the files go unlisted (H38). An old instance of 0.3 writes no list, which no later release can mend.

**What failed.** A mark on each file, first in its time (F41) and then in an extended attribute (F96). A read-only file cannot
have one, nor can any on some file systems, and the filter of a confined host refuses the call.

**Rejected.** Removing only just after a confirmation, which a pause defeats.
