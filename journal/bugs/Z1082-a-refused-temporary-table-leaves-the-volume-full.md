# A refused temporary table kept the volume full

Status: fixed
Found by: a tester of SQL

**How it showed.** After a temporary table was `too_large`, 256 MiB of it stayed in the volume, and every connection's inserts were refused.

**Cause.** After a failed write, SQLite puts off the rollback of a temporary database until that is next read.

**Fix.** The end of a transaction reads each temporary or attached database whose rollback has been put off. If that fails too, the next failure or rollback repeats it, as does any read of that database.

**Test.** `a_refused_temporary_table_leaves_the_volume_at_once`.

**Cost.** The failing statement also waits for that rollback.

**What its tester tried.** Its script passed. Temporary tables that failed in an outage of the mesh, alone and in a closure, left nothing in the volume, and an older temporary table kept its rows.
