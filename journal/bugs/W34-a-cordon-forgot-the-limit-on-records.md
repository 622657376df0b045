# A cordon forgot the limit on records

Status: fixed
Found by: the tester of volumes and several cells

**How it showed.** A drain and `cell uncordon` turned a limit of 10 records into 16,000,000.

**Cause.** A cordon is a limit of 0, and its end defaulted to the most.

**Fix.** `cell cordon` and `drain` note the limit. `uncordon` restores it, if the cell's last 256 orders reach back to the note and show no other since. Otherwise it needs `--limit`.

**Test.** `the_end_of_a_cordon_lifts_no_limit`, in `crates/cli/tests/cluster/placement/late_changes.rs`.

**Cost.** A cordon from another directory, or from release 0.5, needs `--limit` to end.

**What its tester tried.** The first script passes. The note of an earlier cordon still lifts a limit that is more than 256 orders old (X87). That has since been fixed.
