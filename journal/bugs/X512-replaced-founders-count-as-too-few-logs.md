# A successor whose founders were replaced is said to have too few logs

Status: fixed

Found by: the tester of the rule for settled successors.

**How it showed.** An old directory's `recover` exits 1, and `--go-on-from` gets past it. X473's fix caused it.

**Cause.** `lack_of_logs` counts only founders.

**Fix.** An activation deletes the old logs. So founders are not counted if more seats have only the successor's logs than still have old ones.

**Rejected.** Counting every seat's logs. A spare of a successor that never served has one too, and X473 would return.

**Test.** `an_old_directory_goes_on_to_one_whose_founders_have_been_replaced`, in `crates/cli/tests/cluster/recovery/unconfirmed.rs`.

**Cost.** None.
