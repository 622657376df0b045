# `--go-on-from` and `--abandon` each advised the other

Status: fixed

Found by: the tester of the fixes to `recover`. The fix of X433 caused it.

**How it showed.** A successor with a vacant seat was cut off in its first checkpoint. Another seat was lost, and an old log was cut. No flag recovered the cell.

**Cause.** One unfinished file passed for the successor's log, which alone could hold a write.

**Fix.** Markers, files of records, and an empty checkpoint with the empty files beside it do not count. Only a node with the successor's charter can judge a torn one.
Release 0.6 noted each seat that then offered no log, which caused [X600](X600-an-unmounted-disk-marks-a-successor-as-torn.md). The operator now moves such files away.

**Rejected.** Letting the two flags pass with no such note, which would also drop a sound successor's only copy of a write.

**What failed.** A later change counted every empty segment again, so that a lone one still warns of a later identity, and took the segments out of the test. Both cases now have a test.

**Test.** `damage_is_accepted_in_place_of_a_successor_only_once_its_files_are_removed` and `a_waiver_does_not_go_on_to_one_whose_files_are_all_empty`, in `crates/cli/tests/cluster/recovery/unconfirmed.rs`.

**Cost.** Two more starts of the recovery nodes in that case.
