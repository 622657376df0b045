# A forked worker kept the standby waiting after its owner's `close`

Status: fixed

Found by: the tester of the clients. It is in release 0.5.

**How it showed.** A Python owner started a `multiprocessing` worker and closed its volume. Its standby still waited 25 s later.

**Cause.** The owner lifted its promotion's lock by closing the file, which the child had open too.

**Fix.** It unlocks the file.

**Tests.** `the_lock_goes_with_the_mark_though_a_child_of_fork_has_the_file_open` in `crates/sdk/src/death_mark.rs`.

**Cost.** None.

**What its tester tried.** Their scripts pass. No variation was run.
