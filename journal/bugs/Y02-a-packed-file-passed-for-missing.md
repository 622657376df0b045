# Under a limit on file sizes, a packed file passed for a missing one

Status: fixed

Found by: a lead of the tester of the services

**How it showed.** With a small `RLIMIT_FSIZE`, `configparser.read` passed over a measured file in silence. The test sets that limit inside
the program.

**Cause.** Opening a file copies it in memory, and a failure of that was an `OSError`.

**Fix.** It is a `MemoryError`.

**Test.** `test_a_packed_file_never_passes_for_a_missing_one`, in `bindings/tests/pack/test_pack.py`.

**Cost.** None.

**What its tester tried.** Only a reading. With no descriptor left, a packed extension could still raise `ImportError`, as in plain Python.
