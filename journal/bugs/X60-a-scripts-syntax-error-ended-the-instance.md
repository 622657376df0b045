# A syntax error in a script's last pragma ended the instance

Status: fixed

Found by: the tester of the drivers' fixes. The fix of Y01 caused it.

**How it showed.** Every later call failed, since "a write was refused and its result was dropped unseen".

**Cause.** The settings after the transaction were started, and never waited for.

**Fix.** They are waited for.

**Test.** `test_a_script_sets_foreign_keys_at_its_ends_or_is_refused`, in `bindings/tests/sqlite/test_asyncio_sql.py`.

**Cost.** A round trip.

**What its tester tried.** Its script, which passes.
