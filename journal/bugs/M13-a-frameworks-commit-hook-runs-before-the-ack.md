# Inside `withhold`, a framework's commit hook runs before the ack

Status: fixed

Found by: a tester of the clients. Release 0.3 has the same cause.

**How it shows.** The manual says to wrap a framework's transaction in `withhold`. Django's `on_commit` and SQLAlchemy's `after_commit` then run in the body. On a replaced instance the hook
ran, the call raised `fenced`, and the row was never saved.

**Cause.** In a body, `COMMIT` returns before its ack. That is all that `withhold` is for, and the framework runs its hooks as soon as `COMMIT` returns.

**Fix.** The package cannot tell a hook from the body's next step, so the default is now the safe one, as [in C](L01-a-coroutine-in-c-lost-a-commit.md). `withhold(body)` confines its body
to no connection, through the new `tg_sqlite_admit_bystanders`. Each statement and commit waits, and a swallowed outage refuses the body's later writes. That holds for this call only.
Its error answers for all that its thread did meanwhile, as beside greenlet (J17). `self_contained=True` gives the old behaviour, and declares that there is no such hook,
and no other work on the thread. A program that declares that falsely still loses, as one does that lets a result out of a closure.

**Tests.** `test_djangos_commit_hook_waits_for_the_ack_inside_withhold`, in `bindings/tests/sqlite/test_frameworks.py`, whose first case was expected to fail.
`test_default_withhold.py` and `test_stopped.py`, in that folder, cover the default's refusals and flags. The older tests of `withhold` pass the keyword.

**Cost.** The default is no faster than leaving `withhold` out. It holds the write lock during its waits, so others reach their busy timeout sooner.
It also gets the refusals of J92 and L06, and a `rolled_back` call takes with it each open transaction that it has read in.
These are three alternate runs with three nodes of a debug build, on a busy machine. Django's transaction reads one row and saves it, and the final count was checked.

| | `self_contained=True` | The default | No `withhold` |
|---|---|---|---|
| Django, one thread, transactions a second | 102 to 110 | 82 to 96 | 88 to 96 |
| Django, 16 threads | 401 to 504 | 89 to 90 | 83 to 99 |
| `executemany` of 2,000 rows inside `BEGIN`, ms | 14 to 28 | 430 to 788 | 402 to 657 |
