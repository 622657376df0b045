# A collected generator's `with db:` was not rolled back

Status: fixed

Found by: a tester of the fixes of I01 to I05

**How it showed.** The collector closed a generator inside `with db:`. The transaction stayed open, and the next block committed
half of it. The fix of I05 brought it.

**Cause.** `__exit__` resumes a generator of ours, which was in the same garbage, and could be closed first.

**Fix.** When ours is closed unused, it puts a fresh one in its place, which that collection does not close.

**Tests.** `test_a_block_that_the_collector_ends_is_rolled_back`, in `bindings/tests/sqlite/test_signals.py`.

**Cost.** None.
