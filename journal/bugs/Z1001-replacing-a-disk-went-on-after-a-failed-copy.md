# The steps to replace a disk went on after a failed copy

Status: fixed
Found by: a tester of the stores and their tools, by reading

**How it showed.** If `cp -a` failed, the manual's block still started the store on the partial copy, and later removed the old disk's files.

**Cause.** Only its first four commands were chained.

**Fix.** All are chained, and the page says how to go on. `mv -T` keeps a second try from moving the partial copy into the old directory.

**Test.** `assert_a_failed_copy_leaves_the_store_stopped`, in `no_write_fails_while_every_host_is_rebooted_and_a_disk_is_replaced`.

**Cost.** None.
