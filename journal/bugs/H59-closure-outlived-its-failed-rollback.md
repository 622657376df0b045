# A closure that could not roll back kept its transaction for good

Status: fixed

Found by: a tester of the clients

**How it showed.** An interrupt stays in force beside an open query, so it failed the closure's `ROLLBACK` too. Queries then showed the body's
rows, writes succeeded and could never be saved, and `ROLLBACK` was refused.

**Cause.** Only the closure's own statement ended the guard's note that a closure was running.

**Fix.** The note lasts only as long as the withheld call. At the next statement the transaction becomes an ordinary failed one, in
every language.

**Later.** That kept the write lock until the next statement. Since I19 an interrupt cannot fail the rollback, and the rule above is left for a closure that
has no memory for it.

**Tests.** `an_interrupted_closure_is_rolled_back_beside_an_open_query`, in `crates/sqlite/tests/sealed/failures.rs`.

**Cost.** None.
