# A hook of SQLAlchemy's plain `commit` that calls the volume itself fails with no doubt

Status: fixed. Release 0.7 had dropped the first fix with [the dialect's emulation](../foreign-keys-in-sqlalchemy.md#what-replaced-it), which was a mistake.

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

## Release 0.8

A tester of the promises showed that 0.7 paid twice again. The wrapper is back, without the sets that tracked which session had saved and that caused X443. The dialect already puts every
failure of the volume in doubt, so the wrapper does the same for all that leaves `SessionTransaction.commit`. It also wraps `Session.close` and `Connection.close`, whose hooks run after the commit of a `begin` block.

**Test.** `test_nor_does_a_hook_that_calls_the_volume`. The test that importing replaces nothing is gone.

**Cost.** A `before_commit` hook's failure is in doubt too, though nothing was saved.

**What the tester of its fix in 0.8 tried.** Its script passes. When the commit itself fails in doubt, a hook of the rollback that follows replaces that with a failure that is not, and a retry pays twice (Z565).
