# A failed closure of Python or C hid its other writes

Status: fixed

Found by: a tester of the clients

**How it showed.** A body wrote a key, or committed to a second database, and then failed with a volume's error. That error was not in doubt, so a repeat
counted twice. It is the kind of H58 and F60.

**Cause.** Both languages catch a closure's error inside the withheld call, and kept no batch for the closure. Rust did.

**Fix.** Each closure is a batch, which amends its error after the rollback.

**Tests.** `test_a_failed_closure_is_in_doubt_if_it_has_written_elsewhere` and `test_a_refused_closure_is_in_doubt_if_it_has_written_a_key`, in
`bindings/tests/sqlite`.

**Cost.** One more call of the library for each closure. Like any failed batch of those languages, it now also fails another thread's transaction that has a
blob open for writing.
