# A read-only disk with no log kept a node in `old_log`

Status: fixed, and never released
Found by: a second reader of [one home for each member](../one-home.md)

**How it showed.** With one voter of three lost, another's link was pointed at an empty disk that was mounted read-only, and then back. The node reported `old_log` from then on, and the cell acked nothing.

**Cause.** The node removed its `.home` file from the disk that it had left, without looking for it first. On a read-only mount, `unlink` gives `EROFS` even for a name that does not exist.

**Fix.** It removes only the files that it has listed.

**Test.** `a_node_acks_again_once_its_path_has_come_back_from_a_read_only_disk`, in `crates/cli/tests/cluster/parking/data_paths.rs`.
