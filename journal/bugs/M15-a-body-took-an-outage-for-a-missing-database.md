# A body could take an outage for a missing database, and commit on that guess

Status: fixed

Found by: a tester of the fix of [M13](M13-a-frameworks-commit-hook-runs-before-the-ack.md). It is older than that fix.

**How it showed.** A body opened another database with `mode=rw`, and took the error of an outage for "no such database". Once the mesh was back it paid a spent ticket again, and its call succeeded.

**Cause.** The search for a database always waits for the mesh. Its failure refused the body, by J92's rule, only in a process that had stopped withholding.

**Fix.** It refuses the running body too.

**Test.** `a_closure_that_takes_an_outage_for_a_missing_database_stores_no_guess`, in `crates/sqlite/tests/sealed/bystanders.rs`.

**Cost.** Such a body cannot go on, as in [L06](L06-a-repeated-statement-is-refused-for-ever.md).

**Not changed.** That tester also found that an outer body goes on if it catches the failure of a call inside it. That error is the volume's own, with true flags, and cannot pass for SQLite's.
A refusal would also forbid repeating the inner call. The manual's new sentence had said otherwise, and is corrected.
