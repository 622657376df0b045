# A retry of `--new` signed a volume that was in use

Status: fixed
Found by: the second tester of the fixes for several cells

**How it showed.** A `--new` failed halfway. Another directory took its names up, wrote to them and retired one. The retry exited 0 for each.

**Cause.** The fix of N03 no longer sent names that had a record, so the cell never checked that they were unused.

**Fix.** It sends them again, in an entry of their own.

**Test.** `a_name_that_was_used_after_a_command_was_cut_off_is_not_new_to_its_retry`, in `crates/cli/tests/cluster/recovery/copies/births.rs`.

**Cost.** None.
