# A test failed to delete the directory of a running node

Status: fixed
Found by: the README's tests, as an ordinary user on a loaded machine

**How it showed.** `commands_that_time_out_on_stalled_disks_do_not_keep_the_leader_from_answering` failed once with "Directory not empty", before it had played its fault.

**Cause.** The node made a file between the test's listing of the directory and its removal. The test's neighbour already allowed for that.

**Fix.** Both use one function, which deletes until the directory is gone. No assertion changed.
