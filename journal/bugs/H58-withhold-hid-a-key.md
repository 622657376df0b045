# A withheld call's error hid its body's write to a key

Status: fixed

Found by: a tester of the clients

**How it showed.** A body changed a key and then queried. The call timed out with neither flag, so a repeat counted twice.

**Cause.** Only SQL commits counted as lasting.

**Fix.** The SDK counts the writes that each thread makes. A withheld call or a batch is in doubt if that count has moved, or if it
has deleted a database.

**Tests.** `a_calls_error_is_in_doubt_once_it_has_written_a_key_or_deleted_a_database`, in `crates/sqlite/tests/sealed/failures.rs`.

**Cost.** None.
