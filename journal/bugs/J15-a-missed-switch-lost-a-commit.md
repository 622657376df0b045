# A missed switch of greenlets lost a commit, and a seen one hid a call's changes

Status: fixed

Found by: a tester of the fix of J62

**How it showed.** Another greenlet's plain commit returned in an outage, and was lost, if a body had imported greenlet or set a tracer, or if a signal's handler
raised inside our tracer. And a failed call did not roll back what it had changed after a switch, so a repeat paid twice. Only the first is in release 0.3.

**Cause.** J62's fix relied on a tracer, which greenlet drops if it raises. A stopped body recorded nothing.

**Fix.** The tracer is deleted. Loading greenlet's native module calls `tg_sqlite_stop_withholding`, which now holds for the whole process and for good. A body
still ends with a confirmation. J17 and J18 mended what its failure says.

**Tests.** `test_a_body_that_imports_greenlet_or_sets_a_tracer_withholds_no_others_commit` and `test_a_failed_call_rolls_back_what_it_changed_after_a_switch`, in
`bindings/tests/sqlite/test_greenlets.py`.

**Cost.** In a process that has loaded greenlet, as SQLAlchemy does if it is installed, `withhold` and `transact` are no faster than plain statements. Each
statement costs a round trip, and a closure holds the write lock meanwhile. In an outage the body sees its statement fail.

**Later.** A switch could be missed if greenlet was loaded past `importlib` (J19). C now withholds only for a program that declares that its bodies do not switch (L01).

**Rejected.** Naming the current greenlet at each call of `tallyguard.Connection`. An adapter or a function may switch in the middle of that call, and a plain
connection would name none. Asking Python from the VFS, which would take the interpreter's lock under SQLite's.
