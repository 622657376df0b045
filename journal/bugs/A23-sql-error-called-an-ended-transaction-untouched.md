# An error called a transaction untouched after it had ended

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** A transfer's second write failed as neither in doubt nor rolled back. The program repeated it and committed,
and only that half was saved. It took an `interrupt()` while the write waited for the mesh, a write to an R*Tree that SQLite
prepared again, or a pipelined `COMMIT` of a transaction that had already failed.

**Cause.** The guard inferred what SQLite had left, and did not enforce it. The pipelined call had not joined its transaction's
decision, so the failure of its confirmation replaced `RolledBack` with the bare cause.

**Fix.** Any refusal of a write, or beside an unfinished one, rolls back and says so. Every call in a failed transaction joins its
decision. A write also forgets an earlier cause that said "nothing was done": if nobody had asked for it, it was given for a
later interrupt of the program's own, which has the same result code.

**Tests.** In `crates/sqlite/tests/sealed/failures.rs`: `a_write_that_the_program_interrupts_is_never_said_to_have_left_its_transaction`,
`every_call_in_a_failed_transaction_says_so_while_the_mesh_is_away` and `an_earlier_cause_is_not_given_for_a_write_that_the_program_interrupts`.
The R*Tree case was checked only with its reproducer.

**Cost.** A write that times out inside a transaction can no longer be repeated alone.

**What failed.** Keeping the transaction alive with `query_only`, which was the released design.
