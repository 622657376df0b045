# In C, another coroutine's commit returned with no ack

Status: fixed

Found by: a test of the rule that J62 gave to C programs. Release 0.3 has no such rule, and the same cause.

**How it showed.** A body switched away with `swapcontext`. Another coroutine's plain insert returned `SQLITE_OK` while every node was frozen.
After `tg_sqlite_stop_withholding` it was `unavailable`, so the rule works, but a program that did not know of it was unsafe.

**Cause.** As in J62: the VFS knows only the thread.

**Fix.** `tg_sqlite_withhold` stops withholding unless the program has called the new `tg_sqlite_declare_no_coroutines`. A stop is for good, since a body that
began under it may be waiting on any thread. So a declaration after the first body has no effect, and returns false. The Python package declares at its import,
and still stops when greenlet is loaded. A program that declares and then switches breaks its own declaration, as one does that lets a result out of a body.

**Tests.** `bindings/tests/sqlite/test_coroutines.py`, whose case `inside` was expected to fail. The `undeclared` cases of `test_steps.py` and `test_many_callers.py`
run ordinary programs without the call.

**Cost.** Until a C program makes the call, its bodies share no syncs, each statement takes a round trip, and a closure holds the write lock meanwhile, so others
reach their busy timeout sooner. It also gets the refusals and the wider rollbacks of J16, J92 and J95. These are closures a second on one row, from three alternate
runs of `many_connections.c`, with three nodes of a debug build on a busy machine:

| Connections | With the call | Without |
|---|---|---|
| 1 | 159 to 204 | 121 to 133 |
| 64 | 4,839 to 6,272 | 122 to 192 |

**What failed.** The first fix only stopped withholding if a body began on a stack outside the thread's own. It missed a coroutine whose stack is an array in `main`,
a body that resumes a coroutine, and all of them if the thread's stack cannot be found, which for the main thread takes `/proc`. Addresses cannot do better: a lower
part of the stack may be a deeper call of the body or another coroutine's array, and coroutines that copy their stacks use the same addresses.

**Why that check stays.** Python declares for its program, and a host that embeds the interpreter may run it on coroutines that are not greenlets. The check sees those
whose stacks are on the heap. It costs a direct dependency on `libc`, and a program that declares but starts a body on such a stack shares no syncs.
