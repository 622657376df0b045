# A hook of SQLAlchemy's plain `commit` that calls the volume itself fails with no doubt

Status: fixed in `transact`, and a stated limit outside it. The wrapper below went with [the dialect's emulation](../foreign-keys-in-sqlalchemy.md#what-replaced-it). `test_a_hooks_own_call_to_the_volume_is_put_in_doubt_only_by_a_closure` shows both.

Found by: the second tester of volumes. Release 0.5 has it.

**How it shows.** An `after_commit` hook calls `volume.get` or the driver during a stall. The error leaves `commit` with that call's flags,
and a retry pays twice.

**Cause.** The dialect marked the thread while hooks ran, and changed only the failures of SQLAlchemy's own statements. That was the fifth
bug of these flags, with X241, X266, X333 and X361, so the mark is gone.

**Fix.** A connection that commits tells the session's transaction which began it. `SessionTransaction.commit` is wrapped, and puts whatever it raises
in doubt once its transaction has been told. That also covers `after_transaction_end`, and a session whose second database fails after the first has
committed. A failure that a hook catches keeps its own flags.

**Rejected.** A context variable that is read where errors are made, since tasks copy it and no event clears it. Counting any commit during the
call, which would put a failed flush in doubt because a `before_commit` hook had read something.

**Tests.** `test_nor_does_a_sessions_hook_that_calls_the_volume` and the two after it, in `bindings/tests/sqlite/test_frameworks.py`.

**Cost.** Importing the dialect replaces one public method of SQLAlchemy, since no event sees what a commit raises.

**What its tester tried.** A hook's failure is in doubt after savepoints, under `AUTOCOMMIT`, on a bound connection and in `after_transaction_end`. It is no longer so for a session that joined a used connection (X443). X361's script passes.
