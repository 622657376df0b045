# One stand-in's verdict on an index served another

Status: fixed
Found by: the tester of the fixes of SQL, names and the gate

**How it showed.** One connection replaced `upper` and another `lower`, under an index on both. The second missed a row. Release 0.7 has it too.

**Cause.** All stand-ins counted as the same functions.

**Fix.** A verdict carries a digest of the names that are replaced.

**Test.** `connections_that_replace_different_functions_share_no_verdict`

**Cost.** After a rebuild, each launch compares such an index once. Two different functions of one name still share a verdict, since only comparing for every connection could tell them apart. A plain file has the same rule.

**What its tester tried.** The first script passes. Connections with different functions that took turns found their rows, except where a plain SQLite would miss them too.
