# Half of a failed block could be committed under `ExitStack`

Status: fixed

Found by: a tester of the fixes of I08 to I11

**How it showed.** As I11, for a block that `ExitStack` or a subclass's `super().__exit__` ends. Release 0.3 has it too.

**Cause.** The block's batch began when `__exit__` was looked up, which there is after the block.

**Fix.** `__enter__` begins a batch too, and the earlier of the two counts. A subclass's `__enter__` must call `super().__enter__`
for that.

**Test.** `test_a_failed_block_is_not_committed_if_its_exit_is_looked_up_late`, in `bindings/tests/sqlite/test_signals.py`.

**Cost.** One more call of the library for each block.

**Later.** Since I19 an interrupt cannot fail the rollback. What was built for that case is deleted, and its cost is gone.
