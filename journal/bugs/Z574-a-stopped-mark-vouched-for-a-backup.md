# The mark of a stop vouched for a restored backup

Status: open
Found by: a tester of the stores and their tools, on real processes

**How it showed.** A running store's backup was copied into a directory where a store had stopped. The count passed, and a held-back advance then lost the volume.

**Cause.** The empty mark, or an unchanged inode, was taken as proof, and a copy in place keeps both.

**Fix.** A stop renames the history, so the mark is the history itself, and a directory with both names is new. So is one whose history has had its time of writing put back. [The rule](../when-a-volume-has-healed.md) has the options.

**What is left.** A killed store's files can be overwritten with a backup of the same run, by a copy that does not keep their times. The history then has the inode, bytes and times
that the store's own write would leave, so it passes. Writing the history afresh each minute would narrow that, and has not been tried.

**Test.** `a_running_stores_backup_is_a_new_disk_even_if_it_is_restored_in_place`, and the expected failure `known_issue_a_backup_is_a_new_disk_though_a_plain_cp_restores_it_over_a_killed_store`.

**Cost.** A killed store's directory counts as new if the history's owner, mode or links change before the next start.

**What its tester tried.** Its script passes. The count stayed clean after each of six stores was killed, and after each was stopped and copied to a new directory.
