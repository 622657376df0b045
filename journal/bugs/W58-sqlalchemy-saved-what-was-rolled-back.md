# Under `autocommit=False` with no isolation level, SQLAlchemy saved what was rolled back

Status: fixed. The fix below and its test went with [the dialect's emulation](../foreign-keys-in-sqlalchemy.md#what-replaced-it).

Found by: the tester of the drivers, on release 0.5

**How it showed.** Each statement committed by itself.

**Cause.** The dialect dropped the option, and took the level `None` for `AUTOCOMMIT`.

**Fix.** For such a connection the dialect notes whether SQLAlchemy has asked for `AUTOCOMMIT`, and ignores the level.

**Test.** `test_sqlalchemy_rolls_back_under_autocommit_false_at_any_isolation_level`, in `bindings/tests/sqlite/test_frameworks.py`.

**Cost.** None.

**What failed.** Dropping the level from the options would have missed a listener that sets it.

**What its tester tried.** 24 combinations of options, levels and pools. No rolled back row was saved.
