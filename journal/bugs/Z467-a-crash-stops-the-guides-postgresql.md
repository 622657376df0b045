# A crash at its start stops the guide's PostgreSQL for good

Status: open
Found by: a tester of the mount

**How it shows.** A launch died after PostgreSQL had created `postmaster.pid`, and before it had written to it. Every later launch ended at once. The
data was whole.

**Cause.** `start-postgres` leaves the old lock file in place, and PostgreSQL refuses an empty one.

**The fix to try.** Add `rm -f pg/postmaster.pid` to the script. That is safe, since the mesh allows one owner.

**Test.** `known_issue_the_script_for_postgresql_removes_the_lock_file_of_a_crashed_launch`.
