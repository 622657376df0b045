# `executemany` and `withhold` said "not in doubt" of writes that had landed

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** The mesh stalled between two rows of an `executemany`. The error said that nothing was done, and the balances
were 90 and 0. `withhold` said the same after a closure inside it had been acked. With no mesh, `withhold(cursor.fetchall)` gave
rows of a commit in doubt.

**Cause.** The error was the last statement's. `withhold` forgot its inner calls' commits, and a query's later rows did not note
their database.

**Fix.** The VFS notes each thread's last commit and last write. Python's `executemany` and `executescript` use that through
`tg_sqlite_start_batch` and `tg_sqlite_fail_batch`. Their error is in doubt if they have committed, and an open transaction that
they have changed is rolled back, since repeating the script would commit it. Inner commits pass outwards, and later rows always
note their database.

**Tests.** `test_many_statements_are_in_doubt_once_one_of_them_has_committed` and
`test_a_script_that_fails_at_a_query_leaves_none_of_its_writes_pending` in `bindings/tests/sqlite/test_failures.py`.
`a_withheld_call_is_in_doubt_if_a_closure_inside_it_has_committed` and `a_querys_later_rows_are_withheld_while_they_show_a_commit_in_doubt`
in `crates/sqlite/tests/sealed/failures.rs`.

**Cost.** Two more functions in the C library. `sqlite3_exec` and `execute_batch` are not ours to wrap, so their error is still one statement's.

**Not built.** Comparing `total_changes`, which counts no change to the schema, and cannot tell a commit from a pending write.
