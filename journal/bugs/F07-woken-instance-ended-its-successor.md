# An old bare instance ended its successor

Status: fixed

Found by: a tester of the clients.

**How it showed.** A successor's loader opened a file that an acked state had retired. The old instance woke and removed it,
and the successor's first write failed with `io`.

**Cause.** Every opened file counted as needed, and nothing on the disk said which were retired.

**Fix.** Before an advance, the files that it retires get a fixed time of change. A successor that has read that head sees the
mark, and does not check those files.

**Test.** `an_old_instance_that_removes_what_it_had_retired_does_not_stop_its_successor` in
`crates/sdk/tests/bare/writes.rs`.

**Cost.** One `futimens` for each retired file. If that advance is never acked the mark stays, and later launches do not
notice this file's removal before their next boot. Setting the time needs the file's owner, so a restored file of another
user goes unmarked.

**Rejected.** Removing only just after a confirmation, which a pause defeats. A marker file for each state, which needs its
own clean-up after crashes.
