# An old bare instance ended its successor

Status: partly fixed

Found by: a tester of the clients.

**How it showed.** A successor's loader opened a file that an acked state had retired. The old instance woke and removed it,
and the successor's first write failed with `io`.

**Cause.** Every opened file counted as needed, and nothing on the disk said which were retired.

**Fix.** Before an advance, the files that it retires get its counter in an extended attribute. A successor does not check
a file whose mark names an acked state.

**Test.** `an_old_instance_that_removes_what_it_had_retired_does_not_stop_its_successor` in
`crates/sdk/tests/bare/writes.rs`.

**Cost.** One `fsetxattr` for each retired file.

**What is left.** A read-only file, or one on a file system with no such attributes, goes unmarked, and its removal can still
stop a successor, which loses nothing. `known_issue_the_removal_of_a_file_that_could_not_be_marked_stops_a_successor` in the
same file shows it.

**Rejected.** Removing only just after a confirmation, which a pause defeats. A marker file for each state, which needs its
own clean-up after crashes.
