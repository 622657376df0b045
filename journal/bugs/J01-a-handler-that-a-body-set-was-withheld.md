# A handler that a body had set took its writes for acked

Status: fixed

Found by: the author of the fix of I07, by reading

**How it showed.** A body of `withhold` or `transact` set a signal's handler, which ran before the body's end. Its insert succeeded in an outage, unacked.
Also, a handler that raised as a body ended left wrappers where `signal.getsignal` showed them (I14).

**Cause.** Handlers were wrapped as each body started, and unwrapped as it ended.

**Fix.** They are wrapped for good, as they are set. The import replaces `signal` and `getsignal` in `_signal`, where the module `signal` looks them up at
each call. Both give the program its own handler back. Earlier handlers are wrapped once. If another thread has made the import, that happens at the main
thread's first `uri`, `connect` or body.

**Tests.** `test_code_that_cuts_into_a_body_waits_for_the_mesh`, `test_the_program_sees_only_its_own_handlers` and
`test_a_handler_from_before_the_import_is_wrapped_with_its_flags`, in `bindings/tests/sqlite/test_signals.py`.

**Cost.** The package patches a private module of Python, tried on 3.11 to 3.14. Each handler of a program that imports it has one more frame, and makes two
calls into the library. A body no longer makes six system calls for each handler.
