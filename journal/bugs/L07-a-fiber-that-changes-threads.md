# A body whose fiber changes threads escapes its refusal

Status: fixed

Found by: a tester of the fix of [L01](L01-a-coroutine-in-c-lost-a-commit.md)

**Closed by [the SQL engine](../sql-from-c.md).** The library has no frame and no thread-local across a closure's body, so any thread may go on with its `tx`. No
statement on it meets an outage, so there is none to swallow. The `moved` cases of `test_no_commit_returns_without_the_mesh`, in
`bindings/tests/sqlite/test_coroutines.py`, check the stored count too.

The rest of this page is about release 0.4.

**How it shows.** In C, a body yields and another thread resumes it. The library panics, and the call is `io`, in doubt, where release 0.3 returned `TG_OK`. If the body had swallowed an outage, it stored
a count of 1 over 4, and its first thread stayed refused.

**Cause.** A body's record, and its refusal, belong to the thread that began it.

**What failed.** We built it, in about 55 lines, and took it out. A body that began on a stack outside its thread's own was kept in a list for the whole process. Its refusal was set and read by
any thread that was on such a stack, since nothing shows which has the fiber now. A moved body then stored nothing after a swallowed outage. But, in trials with `swapcontext`:

- The first form let a moved call end as usual, and gave false flags. A closure that had committed on another connection said `rolled_back` and not `in_doubt`. A call said that it had done nothing,
  and its insert was then committed. A call's history belongs to its thread too, and so does its count of writes to keys. Today's `io`, in doubt, is at least true.
- The second failed each moved call as `in_doubt`. The release build still gave the false flags, for it did not see the move until the thread's id was read in a function that is never inlined.
  Rust's compiler assumes that a function stays on one thread, so every thread-local that is used on both sides of the body is open to this. With that change the flags were true,
  but the call still failed, and the transaction that it had changed on the second thread could still commit.
- A fiber whose stack is an array in `main` was not seen, and stored its guess as before.
- A correct program, whose fibers stay on their threads, got worse. On a healthy mesh, another thread's fiber was refused its insert until the body that had met the outage returned.

So it mended one case, relied on what the compiler does not promise, and harmed programs that keep the rule.

**Test.** The case `known_issue_moved`, in `bindings/tests/sqlite/test_coroutines.py`, is expected to fail. It shows the failed call, and not the stored count.
