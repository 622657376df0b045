# Under `autocommit=False`, SQLAlchemy saved half of a block that was rolled back

Status: fixed. The fix below and its test went with [the dialect's emulation](../foreign-keys-in-sqlalchemy.md#what-replaced-it).

Found by: a tester of the clients. By its code, release 0.5 has it.

**How it showed.** `executescript` on the driver's connection committed the block around it. A `DROP TABLE` on a raw connection outlasted its rollback.

**Cause.** The dialect took the option for itself, and left the driver in its legacy mode.

**Fix.** From its first checkout, such a connection begins a transaction before any change, and its scripts commit nothing. `AUTOCOMMIT` switches that off.

**Rejected.** The driver's own `autocommit=False`. A ping or a listener's pragma would then begin a transaction, in which `transact` is refused and `PRAGMA foreign_keys` ignored.

**Test.** `test_a_rollback_under_autocommit_false_undoes_the_drivers_own_calls`, in `bindings/tests/sqlite/test_frameworks.py`.

**Cost.** Under that option a raw connection's script now needs a `commit`, as on `sqlite3`.

**What its tester tried.** Its first case, on real processes, which now passes. Probes of the six fixes to SQL found X590 to X593.
