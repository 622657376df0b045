# A crash at its start stops the guide's PostgreSQL for good

Status: fixed
Found by: a tester of the mount

**How it showed.** A launch died after PostgreSQL had created `postmaster.pid`, and before it had written to it. Every later launch ended at once. The
data was whole.

**Cause.** `start-postgres` left the old lock file in place, and PostgreSQL refuses an empty one.

**Fix.** The script removes `postmaster.pid`. That is safe, since the mesh allows one owner. The mount cannot help, because the empty file was the acked state.

**Test.** `the_script_for_postgresql_removes_the_lock_file_of_a_crashed_launch`.

**Cost.** None, but an existing pack must be made again with the new script.

**What its tester tried.** PostgreSQL was killed or stopped 16 times within 0.15 s of its launch, and afterwards started with all its rows.
