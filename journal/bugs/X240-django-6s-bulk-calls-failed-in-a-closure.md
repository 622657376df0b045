# Django 6's bulk calls failed inside `transact`

Status: fixed

Found by: the tester of the clients

**How it showed.** `bulk_create`, `bulk_update` and `in_bulk` raised `ProgrammingError`.

**Cause.** Django 6 asks the outer connection for its limit on parameters, which it refuses during a closure.

**Fix.** The limit is Django 5's 999.

**Test.** `test_djangos_bulk_calls_work_in_a_closure_though_it_would_ask_for_a_limit`, in `bindings/tests/sqlite/test_frameworks.py`.

**Cost.** Under Django 6, batches are as small as under Django 5.

**What its tester tried.** Its script, under Django 6.
