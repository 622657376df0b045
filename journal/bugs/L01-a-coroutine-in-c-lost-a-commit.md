# In C, another coroutine's commit returned with no ack

Status: partly fixed

Found by: a test of the rule that J62 gave to C programs. Release 0.3 has no such rule, and the same cause.

**How it showed.** A body switched away with `swapcontext`. Another coroutine's plain insert returned `SQLITE_OK` while every node was frozen.
After `tg_sqlite_stop_withholding` it was `unavailable`, so the rule works, but a program that did not know of it was unsafe.

**Cause.** As in J62: the VFS knows only the thread.

**Fix.** `tg_sqlite_withhold` stops withholding if it is called on a stack outside the thread's own, such as one from `malloc`.

**Test.** `bindings/tests/sqlite/test_coroutines.py`.

**Cost.** Such a process shares no syncs, even if none of its bodies switches. The C library now depends on `libc` directly.

**Still open.** A body runs on the thread's own stack and switches from there, as when a coroutine's stack is an array in `main`, or when the body resumes a coroutine.
So it is if the thread's stack cannot be found, which for the main thread takes `/proc`. The test's last case is expected to fail.

**Why addresses cannot close it.** A lower part of the thread's stack may be a deeper call of the body, or another coroutine's array, and coroutines that copy their stacks use the same addresses.

**What failed.** Never withholding in C. With that, 64 connections made 124 to 178 closures a second, against 3,163 to 4,129 (three alternate runs on a busy machine).
That removes what `tg_sqlite_transact` is for, and gives every C program the refusals of J16 and J95, though few have coroutines.
