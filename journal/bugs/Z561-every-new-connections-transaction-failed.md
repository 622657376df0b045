# With a connection for each request, every write transaction failed

Status: fixed
Found by: the tester of the fixes of SQL, names and the gate

**How it showed.** A program replaced `upper` everywhere, and restored a plain SQLite's file. Ten of ten requests failed. The fix of Z32 caused it.

**Cause.** Only the refused connection's next statement rebuilt the index, and it was closed before that.

**Fix.** Beginning a transaction counts as needing the index, so not even the first fails. Noting the need in the state that connections share failed, since that goes with the last connection.

**Test.** `a_program_that_replaces_a_function_everywhere_writes_in_its_first_transaction`

**Cost.** Connections that differ in their functions rebuild the index in turns, even in transactions that only read.

**What its tester tried.** The first script passes, and so do a savepoint, a script, `executemany`, `autocommit=False`, `query_only`, and a `BEGIN` beside a writer or an open cursor. Where connections differ in their functions, a reader's `BEGIN` can make another's open transaction fail with "database is locked".
