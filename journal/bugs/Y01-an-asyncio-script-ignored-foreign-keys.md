# An `asyncio` script's `PRAGMA foreign_keys` was ignored, so a migration deleted rows

Status: fixed

Found by: the tester of the drivers, on release 0.5

**How it showed.** A script turned the keys off and rebuilt a table. Its children's rows were deleted.

**Cause.** The script is one transaction, in which SQLite ignores that pragma.

**Fix.** Settings at a script's start run before its transaction, and those at its end after it. One in the middle is refused.

**Test.** `test_a_script_sets_foreign_keys_at_its_ends_or_is_refused`, in `bindings/tests/sqlite/test_asyncio_sql.py`.

**Cost.** A round trip for each setting.

**What failed.** Refusing the pragma in every closure was rejected, since Django's `loaddata` sets it inside a transaction.

**What its tester tried.** Fifteen spellings, 3,600 pipelined calls beside `sqlite3`, a held lock, a full database and a stall. That found
X60.
