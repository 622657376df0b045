# `tg_pairs_free` corrupted memory after a sort

Status: fixed

Found by: the review of release 0.3, by reading.

**How it showed.** `qsort` on `pairs.items` and then `tg_pairs_free` ended in SIGSEGV. Release 0.2 allowed it.

**Cause.** The function worked out the text's allocation from the first and last items.

**Fix.** A hidden item before the array holds the text's address and length, and the true count.

**Test.** `fencing` in `bindings/tests/checks.c` reorders and shortens the array before freeing it.

**Cost.** 32 bytes for each scan.

**Seen to fail.** With the fix undone, for the static and the shared library.
