# A query of a virtual table missed an acked commit

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** Beside an open cursor on an R*Tree, a query gave a row whose deletion another connection had had acked.

**Cause.** A query on an inherited snapshot was judged by the pages that it used. R*Tree answers from the nodes that the open
cursor holds, and uses none.

**Fix.** On such a snapshot, once it is old, a query whose program opens a virtual table is refused.

**Test.** `a_virtual_table_gives_no_old_row_from_the_nodes_that_a_query_holds`, in `crates/sqlite/tests/sealed/unfinished.rs`.

**Cost.** Those queries, `json_each` included, are refused even if their table has not changed. The check depends on the opcode's name, `VOpen`.

**What failed.** Refusing every statement on an old snapshot failed 35 of 40 of Django's `.iterator()` loops beside a writer.
