# A function that one connection replaces decides an index for all

Status: a documented limit

Found by: a tester of release 0.7.

**How it showed.** Another SQLite's database had a sound index on `upper(v)`. One connection replaced `upper` and ran a query, which rebuilt the index. A second connection, with the built-in
`upper`, then missed the row `é`. On a plain file it is the first connection that misses it.

**Cause.** An index holds the results of one function, and nothing in the file says which. A program that replaces `upper` everywhere needs just this rebuild after a plain SQLite has edited its backup.

**Why it stays.** SQLite itself needs an index's functions to be the same on every connection. The manual now says so.

**Test.** `a_connection_without_the_stand_in_misses_what_that_has_indexed`, in `crates/sqlite/tests/sealed/other_versions.rs`.
