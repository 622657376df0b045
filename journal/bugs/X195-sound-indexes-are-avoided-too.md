# While any old index is avoided, sound `UNIQUE` generated columns are scanned

Status: open

Found by: the third tester of SQL's fixes. The fix of X163 caused it.

**How it showed.** A lookup took 10.9 ms in place of 0.6. The answers are right.

**Cause.** Such an index's name changes with its table's, so all of that kind are avoided.
