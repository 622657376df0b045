# A restored backup let a finished `--new` run again

Status: fixed
Found by: a second reading of the rules for new names, with a script on real processes

**How it showed.** The mesh directory was backed up while a `--new` was unfinished, and restored in place once it had succeeded. A second tenant's `--new` for that unbooted name exited 0.

**Cause.** A note named only its folder's inode, which a restore keeps.

**Fix.** It names the inode and change time of a lock file of its own. A snapshot of a whole file system still keeps both, and is then like the directory just after the failure. See [who owns a new name](../request-ids.md#what-the-notes-still-gave-away).

**Tests.** `a_restored_backup_does_not_let_a_finished_command_run_again`.
