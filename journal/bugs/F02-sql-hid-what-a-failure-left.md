# `sql` did not say what SQLite's own errors had left

Status: fixed

Found by: a tester of the clients

**How it showed.** After `ON CONFLICT ROLLBACK`, `RAISE(ROLLBACK)` or `max_page_count`, the answer had no `rolled_back`, and the
rest of the transaction committed one statement at a time. `INSERT OR FAIL` failed, not in doubt, and saved two rows.

**Cause.** The sample passed those errors on. Its client cannot see that the transaction has ended, and may have sent the rest.

**Fix.** A transaction that SQLite ends by itself in a pipelined call fails as a closure's does, and the sample says so. Each write
of rows runs in a savepoint, which any error undoes.

**Tests.** `an_error_of_sqlites_own_says_if_it_has_ended_the_transaction`, and two cases of
`values_keep_their_types_and_a_bad_request_changes_nothing`, in `crates/cli/tests/cluster/sql.rs`.

**Cost.** Two more statements for each write of the sample, which ask no mesh. A user of `Pipelined` must end such a transaction.

**Not built.** The same for every connection. Plain ones show their state, and programs expect of them what a plain file does.
