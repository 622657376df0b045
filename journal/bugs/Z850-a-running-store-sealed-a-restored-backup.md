# A running store sealed a backup that had been copied over it

Status: fixed
Found by: the tester of the fix of [Z574](Z574-a-stopped-mark-vouched-for-a-backup.md), as a lead from reading the code

**How it showed.** In a test, the seal of a running store was written over. Within a second the store had saved its old history under the new seal, so its reports and its next start vouched for the restored files.

**Cause.** The thread that saves the history took a changed seal for a reason to write the file again, and for nothing more.

**Fix.** A changed seal makes the directory a new disk from that moment, whether the store runs or not. It keeps only its acks. A failure to look at the seal, other than its absence, changes nothing.

**Test.** `a_backup_that_is_copied_over_a_running_store_makes_it_a_new_disk`

**Cost.** A `chmod`, `chown` or hard link of a running store's seal now counts too, since its times look just as after `cp -a`. Each volume must then be launched once before the count passes.

**What its tester tried.** A backup that was copied over a running store, and a chmod under load, each made the count ask for a launch and cost no write. Taking a backup changed nothing.
