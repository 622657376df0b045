# After a SQLAlchemy hook has raised, other sessions' failures are in doubt

Status: fixed. The fix below and its test went with [the dialect's emulation](../foreign-keys-in-sqlalchemy.md#what-replaced-it).

Found by: the tester of joiners. The fix of X266 caused it, and it is the rest of X333.

**How it shows.** Until that session is closed or collected, a failure on the same thread says `in_doubt` where it could say `rolled_back`.

**Cause.** No event follows a hook that raises.

**Fix.** As for [X332](X332-a-hooks-own-call-to-the-volume.md).

**Test.** `test_nor_does_it_put_other_sessions_in_doubt`, in `bindings/tests/sqlite/test_frameworks.py`.

**What its tester tried.** A hook's failure is in doubt after savepoints, under `AUTOCOMMIT`, on a bound connection and in `after_transaction_end`. It is no longer so for a session that joined a used connection (X443). X361's script passes.
