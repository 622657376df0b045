# Reading a draft's file fixed its end too early

Status: fixed

Found by: a tester of recoveries, by reading.

**How it showed.** A program opened a file of its draft with `Owner::open`, and then shortened it or rewrote its end. The sync ended `io`. Nothing was lost.

**Cause.** Each open noted what the file must go on holding.

**Fix.** An open notes that only for files up to the boot's head. A later one is noted by its own sync.

**Test.** `a_draft_may_read_a_file_that_it_has_not_finished`, in `crates/sdk/tests/bare/writes.rs`.

**Cost.** None.
