# Four sorts at once pass 512 MiB

Status: open
Found by: a tester of SQL

**How it shows.** Four threads each sorted 160 MB, and took 512 to 544 MiB. Release 0.7 took 640 MiB.

**Cause.** It has not been traced. Each sort's snapshot keeps two tables, and nothing bounds the sum over connections.

**The fix to try.** Count the tables that snapshots keep against one budget. Nothing has been tried yet.

**Test.** None yet.
