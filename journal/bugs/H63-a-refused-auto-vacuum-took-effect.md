# A refused `PRAGMA auto_vacuum` took effect

Status: fixed

Found by: a tester of the fix of H60

**How it showed.** On a new database `PRAGMA auto_vacuum = 1` timed out with neither flag, and the database was then made with it.
`default_cache_size` was alike.

**Cause.** H60's fix left out every pragma that writes. These two write, and also take effect as they are prepared.

**Fix.** A pragma with a value is a setting unless it is listed as a query, or as one that acts only when it runs. A write is confirmed
again at its lock, so a setting that fails there is in doubt too.

**Tests.** `a_setting_that_also_writes_is_in_doubt_when_it_fails` and `a_setting_that_fails_is_in_doubt_since_it_has_taken_effect`,
in `crates/sqlite/tests/sealed/failures.rs`. And `a_setting_that_fails_only_at_its_lock_is_in_doubt`, in `connections.rs`.

**Cost.** None.

**Seen to fail.** The first two with writing pragmas left out again, and the third with only the doubt at the lock taken out.
