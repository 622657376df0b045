# A stall or a busy lock turned Django's JSON support off

Status: fixed

Found by: the tester of the clients

**How it showed.** `JSONObject` raised `NotSupportedError` from then on.

**Cause.** Django probes once, and takes any failure for a "no".

**Fix.** The backend states that it has JSON.

**Test.** `test_django_takes_no_lock_for_a_lack_of_json`, in `bindings/tests/sqlite/test_frameworks_after_failures.py`.

**Cost.** None.

**What its tester tried.** The first script, and stalls elsewhere in a migration, which showed X283 and X284.
