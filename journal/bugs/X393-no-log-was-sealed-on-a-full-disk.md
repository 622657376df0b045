# No log was sealed on a full disk

Status: fixed
Found by: the tester who checked the promises

**How it showed.** After SIGINT or an orderly shutdown, the plan showed `disk` in place of `ended`.

**Cause.** No room was kept for the end file.

**Fix.** The log's marker now has that size. On a full disk the end is written over it, and linked to its own name, so readers are unchanged.

**Test.** `a_log_is_sealed_on_a_full_disk_by_its_node_or_its_keeper`, in `crates/cli/tests/cluster/parking/disks.rs`.

**Cost.** One block for each log. A member that joined under 0.5 has none, and a file system that never writes in place may still refuse.
