# A dropped SQL closure was refused unseen

Status: fixed

Found by: a tester of the clients, by reading

**How it showed.** In Rust, the result of a closure that was too large, or busy, was dropped. A later call succeeded, which for a key's write
proves its ack (A15).

**Cause.** The refusal lived only in the result.

**Fix.** Such a result carries the SDK's own mark of a refused write. A body's own SQL error does not, as with keys.

**Tests.** `no_call_succeeds_after_a_refused_closure_was_dropped_unseen`, in `crates/sqlite/tests/sealed/failures.rs`.

**Cost.** The instance ends with `DroppedWrite`. A volume's error that a body makes up counts too.
