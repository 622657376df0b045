# An `asyncio` script's `page_size` was still ignored

Status: fixed

Found by: the tester of the fix of X248. It was the rest of that bug.

**How it showed.** After a pragma that read the file, the page size stayed at 4096.

**Cause.** A script that did not name `foreign_keys` was never searched. The fix's test had not been run without the fix, and passed either way.

**Fix.** Every script with a pragma is searched.

**Test.** `test_a_script_sets_the_layout_of_a_new_database`, in `bindings/tests/sqlite/test_asyncio_sql.py`, which now reads the file first.

**Cost.** None.
