# A piped `BEGIN` failed in an outage, and the statements behind it committed alone

Status: fixed

Found by: a second reading of the SQL engine, before its release.

**How it showed.** `run_together`, which the sample `sql` uses, got a `COMMIT` of over 8 MiB, a `BEGIN` and a debit, and the mesh was away. The debit was saved with no credit.

**Cause.** The statement after so large a commit waits for its ack, so even `BEGIN` can fail. The batch went on by its text, with no transaction open.
A `BEGIN` can also fail as it mends an old index.

**Fix.** There, a `BEGIN` or a first `SAVEPOINT` that the volume fails leaves a failed transaction, which takes only its end.

**Tests.** `a_begin_that_the_volume_fails_lets_none_of_its_statements_commit_alone`, in `crates/sqlite/tests/sealed/futures.rs`.
