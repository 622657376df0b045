# A packed file seemed older than its source

Status: fixed

Found by: the tester of the drivers' fixes. The fix of W41 caused it.

**How it showed.** A program that rebuilds an outdated table failed at its start.

**Cause.** As for X63.

**Fix.** One date for the whole launch.

**Test.** `test_a_packed_file_is_no_older_than_its_launch`, in `bindings/tests/pack/test_pack.py`.

**Cost.** None.

**What its tester tried.** Its script, which passes.
