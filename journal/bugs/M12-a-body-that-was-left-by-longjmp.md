# After a `longjmp` out of a body, the thread's commits returned with no ack

Status: fixed

Found by: a tester of the clients. Release 0.3 has the same cause.

**Closed by [the SQL engine](../sql-from-c.md).** A closure in C is a handle between `tg_sql_begin` and its end, and no state belongs to a thread. After a jump, other
connections' commits wait for their acks, the closure's own connection is busy, and only `tg_sql_commit` can save its writes. The `jump` cases of
`test_no_commit_returns_without_the_mesh`, in `bindings/tests/sqlite/test_coroutines.py`, show all three.

The rest of this page is about release 0.4.

**How it showed.** A C program had declared that it has no coroutines. A closure failed by `longjmp`, as errors do in Lua or libpng. The program opened a new connection,
whose commits then returned with every node frozen.

**Cause.** The body never ended, so its thread went on withholding.

**Fix.** A closure withholds only its own connection ([M10](M10-a-stolen-jobs-commit-returned-with-no-ack.md)), and a new one is never taken for it.

**Test.** The case `closure_left_by_longjmp` in `bindings/tests/sqlite/test_coroutines.py`.

**Still open.** The closure's own connection, and every connection after a jump out of `tg_sqlite_withhold`. The case `known_issue_body_left_by_longjmp` is expected to fail.
A jump runs no code of the library, and a later call's depth on the stack does not tell it from a call of the body. So there is no fix while bodies share syncs.
A program that makes no declaration shares none, and its commits wait for their acks. The declaration now says that each body must return.
