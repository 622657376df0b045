# `order submit` exited 2, and had carried the order out

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** An offline `set-program` was submitted from a machine's copy of the directory. The command said only to use another directory, and the program was fenced.

**Cause.** The register was written after the receipt, and such a copy has none.

**Fix.** A copy with no register has nothing to note, so the command succeeds. A move is refused there before it is sent, since its checks need the revocations on file. So is `--new`, which entered its names and then failed. An error after the cell has accepted an order says that the order stands.

**Test.** `on_a_machines_copy_an_order_succeeds_or_is_not_sent`, in `crates/cli/tests/cluster/placement/late_changes.rs`.

**Cost.** None.

**What its tester tried.** The first scripts pass. Reading showed no other way.
