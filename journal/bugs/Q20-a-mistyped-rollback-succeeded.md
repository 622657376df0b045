# A mistyped `ROLLBACK` succeeded, and the rest of its transaction committed alone

Status: fixed

Found by: a second reading of the SQL engine, before its release.

**How it showed.** `BEGIN`, a debit, `SAVEPOINT a`, `ROLLBACK SAVEPOINT a` and a credit saved only the credit. Release 0.4 gave a syntax error.
`ROLLBACK; INSERT ...` in one `execute` succeeded too, and made no insert.

**Cause.** The engine rolls back without running a statement, so that it cannot fail. It did so for any text that started with `ROLLBACK` and had no `TO`.

**Fix.** Only `ROLLBACK [TRANSACTION [name]]` counts as one. Any other text goes to SQLite, which refuses it.

**Rejected.** Preparing the statement before the rollback. When the gate fails, the text alone says what is left open, so its kind has to be right.

**Tests.** `a_rollback_that_is_mistyped_is_refused_and_ends_nothing` and `nor_does_it_end_a_transaction_that_the_mesh_fails`, in `crates/sqlite/tests/sealed/failures.rs`.
