# A call from inside an adapter changed the outer statement's parameters

Status: fixed

Found by: a tester of the fixes of I09, I16, I19 and J05 to J08, by reading

**How it showed.** On Python 3.12 and 3.14, an adapter ran the SQL whose parameters were being bound, as a finalizer or a signal's handler there might. The outer
statement then stored the inner one's earlier parameters.

**Cause.** From 3.12, `sqlite3` hands out a cached statement unless it has been stepped. So a plain file has the same fault. Outside `BEGIN` the package had
refused such a write, until the fix of I16.

**Fix.** A call from inside another on its connection passes a text that the cache does not find. That covers queries and transactions too.

**Test.** `test_the_same_sql_from_inside_an_adapter_leaves_the_outer_parameters_alone`, in `bindings/tests/sqlite/test_signals.py`. It can fail only from 3.12.

**Cost.** Such a call prepares its statement each time, and takes a place in the cache.
