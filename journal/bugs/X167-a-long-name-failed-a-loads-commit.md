# In a database with a very long name, a load that also freed pages failed at its commit

Status: fixed

Found by: the second tester of the fixes of SQL.

**How it showed.** The commit was `too_large`, though it had only appended and freed.

**Cause.** It could hold 60 MiB of appended blocks, and each block's key holds the name.

**Fix.** A commit holds at most 16 MiB of those.

**Cost.** With such a name, a transaction that overwrites nearly 60 MiB and also frees many pages can still be refused.

**Tests.** `the_keys_of_a_long_name_do_not_fail_a_load_that_rewrites_its_rows` in `crates/sqlite/tests/sealed/limits.rs`.
