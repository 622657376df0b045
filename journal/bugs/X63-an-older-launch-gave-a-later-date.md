# Beside the old release, a new pack still answered "not modified"

Status: fixed

Found by: the tester of the drivers' fixes

**How it showed.** The old launch was asked for the file after the new one.

**Cause.** W41's first fix dated each file when it was first looked at.

**Fix.** One date for the whole launch.

**Test.** `test_a_packed_file_is_no_older_than_its_launch`, in `bindings/tests/pack/test_pack.py`.

**Cost.** None.

**What its tester tried.** Its script, which passes.
