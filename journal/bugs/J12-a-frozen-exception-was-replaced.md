# A body's frozen exception was replaced

Status: fixed

Found by: a tester of the fixes of I09, I16, I19 and J05 to J08

**How it showed.** A body raised a frozen dataclass, and `transact` or `withhold` raised `FrozenInstanceError`. It is in no release.

**Cause.** `contextlib.contextmanager` assigns to the `__traceback__` of an exception that passes through it.

**Fix.** The package uses that nowhere now. Its two uses are plain functions.

**Test.** `test_an_exception_that_takes_no_attributes_comes_out`, in `bindings/tests/sqlite/test_failures.py`.

**Cost.** None.
