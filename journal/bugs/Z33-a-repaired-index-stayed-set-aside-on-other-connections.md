# A repaired index stayed set aside on other connections

Status: fixed

Found by: a tester of release 0.7.

**How it showed.** One connection dropped an index with duplicates, corrected the rows and created it again. Every connection that had read before went on refusing writes to the table.

**Cause.** A connection forgot its failures only at its next check, and none is due once the whole database is checked. Each earlier test had a second index that was rebuilt, which keeps checks due.

**Fix.** A connection that finds no check due forgets its failures.

**Test.** `every_connection_writes_again_once_another_has_repaired_the_only_such_index`, in `crates/sqlite/tests/sealed/set_aside.rs`.
