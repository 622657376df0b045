# A long `LIKE` pattern overflowed the stack of the sample `sql`

Status: fixed

Found by: the tester of the drivers.

**How it showed.** A pattern of 48,000 bytes aborted the enclave.

**Cause.** SQLite recurses once for each wildcard, and the thread had 2 MiB.

**Fix.** The thread that makes a sample's calls has 64 MiB. The manual says that a program's own threads need room too.

**Cost.** Address space only.

**Rejected.** A lower limit on patterns, which would refuse what a plain file answers.

**Tests.** `the_longest_pattern_that_sqlite_takes_is_answered` in `crates/cli/tests/cluster/sql.rs`.

**What its tester tried.** Only the first scripts were run. They pass.
