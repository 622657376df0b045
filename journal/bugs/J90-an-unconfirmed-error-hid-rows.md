# The refusal that replaced SQLite's error said that nothing was done

Status: fixed

Found by: a tester of the fix of J04. It is in no release.

**How it showed.** In a transaction, an insert met malformed JSON and kept its earlier rows. An outage began just then. The error was `unavailable`, with neither flag.

**Cause.** The error was that of J04's `SELECT 1`, and told only of that query.

**Fix.** Such a refusal fails the open transaction, and says `rolled_back`.

**Test.** `test_an_error_that_cannot_be_confirmed_leaves_none_of_its_rows`, in `bindings/tests/sqlite/test_failures.py`.

**Cost.** In an outage, a misspelt query fails its transaction too.
