# `--go-on-from` and `--abandon` each advised the other

Status: partly fixed

Found by: the tester of the fixes to `recover`. The fix of X433 caused it.

**How it showed.** A successor with a vacant seat was cut off in its first checkpoint. Another seat was lost, and an old log was cut. No flag recovered the cell.

**Cause.** One unfinished file passed for the successor's log, which alone could hold a write.

**Fix.** Markers, files of records and empty files do not count.

**What remains.** A checkpoint that is torn and not empty still does. Move that successor's files off the disk.

**Rejected.** Letting `--abandon` pass with `--accept-damage`, which would also drop a sound successor's only copy of a write.

**Test.** `a_waiver_does_not_go_on_to_one_that_has_made_only_its_markers`, and `known_issue_damage_can_be_accepted_in_place_of_a_successor_whose_files_are_torn`, in `crates/cli/tests/cluster/recovery/unconfirmed.rs`.
