# A successor with a vacant seat was passed over, though it alone had a write

Status: fixed

Found by: a tester of recovery. It is the rest of X280.

**How it showed.** `--go-on-from` found too few logs, and the advised `--accept-damage` lost a deletion.

**Cause.** A vacant founder counted against the successor's logs, though a plan counts it as read.

**Fix.** It counts as read there too.

**Test.** `one_log_is_enough_to_go_on_from_one_with_a_vacant_seat`, in `crates/cli/tests/cluster/recovery/unconfirmed.rs`.

**Cost.** None.

**What its tester tried.** Its script passes. The fix caused X472.
