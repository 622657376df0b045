# A body whose fiber changes threads escapes its refusal

Status: open

Found by: a tester of the fix of [L01](L01-a-coroutine-in-c-lost-a-commit.md)

**How it shows.** In C, a body yields and another thread resumes it. The library panics, and the call is `io`, in doubt, where release 0.3 returned `TG_OK`. If the body had swallowed an outage, it stored
a count of 1 over 4, and its first thread stayed refused.

**Cause.** A body's record, and its refusal, belong to the thread that began it.

**Not built.** A refusal for the whole process, since nothing shows which thread has the fiber now. One outage in one body would then fail every thread's writes until that body returns.
No attempt was made, for want of time.

**Test.** The case `known_issue_moved`, in `bindings/tests/sqlite/test_coroutines.py`, is expected to fail. It shows the failed call, and not the stored count.
