# In Rust, a job that a closure's thread stole got `Ok` with no ack

Status: fixed

Found by: a tester of the clients. Release 0.3 has the same cause.

**How it showed.** A `transact` body computed with rayon. While it waited, its thread stole another request, whose plain `INSERT` on another connection returned
`Ok` on a replaced instance, and was lost. A `SELECT` there was stale.

**Cause.** As in J62 and L01: a body withheld every connection of its thread, though a closure and a pipelined call each name one.

**Fix.** Those calls withhold their own connection alone, in every language. The VFS learns it from the closure's marked `BEGIN`. Another connection's statement
waits for the mesh. If the mesh fails it, the body's commit is refused, or this would bring back J92 for a closure that reads another database.
That refusal now comes before the commit is decided, so it says `rolled_back`, where it said `in_doubt`.

**Tests.** `crates/sqlite/tests/sealed/bystanders.rs`.

**Cost.** A closure that uses another connection waits for the mesh while it holds its write lock, so it shares no syncs. With 16 threads in Python and one such lookup, a tester saw 116 to 191
closures a second in place of 1,189 to 1,465. Nesting a closure helps only in Rust, where its result can be returned unwaited.
A body that repeats such a statement after an outage is refused until it returns ([L06](L06-a-repeated-statement-is-refused-for-ever.md)). Rust's writes of keys are not refused after a swallowed outage.
