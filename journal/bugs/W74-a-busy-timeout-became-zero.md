# A busy timeout with a decimal point waited for nothing

Status: fixed

Found by: the tester of the drivers.

**How it showed.** `PRAGMA busy_timeout = 30000.0` answered 30000, and a write failed at once.

**Cause.** The engine parsed the value a second time, in its own way.

**Fix.** It takes the number that SQLite has set.

**Cost.** A timeout is at most SQLite's, which is 24 days.

**Tests.** `a_busy_timeout_is_the_number_that_its_pragma_shows` in `crates/sqlite/tests/sealed/connections.rs`.

**What its tester tried.** The first script passes, and the four writers above all waited under a timeout of 30000.5.
