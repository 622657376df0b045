# A call from inside Rust's `transact` hung the program

Status: fixed

Found by: the review of release 0.3, from its known issues.

**How it showed.** A body that called its volume never returned, and every other thread then waited for the same lock.

**Cause.** The body runs under the volume's lock, which the call took again.

**Fix.** The lock knows its holder, as the turn to write did, and they are now one type. The call is `BadRequest`, from the
body of a `read` too.

**Test.** `a_call_from_inside_a_locked_body_is_refused_and_hangs_nothing` in `crates/sdk/tests/volume/unlocked.rs`.

**Cost.** Two atomic stores for each step.
