# `recover --abandon` activated the successor that it named

Status: fixed

Found by: a tester of recovery. The flag is new since 0.5.

**How it showed.** While that successor's nodes ran, the command asked for its confirmation, and then exited 0. A deleted key signed.

**Cause.** Only a new plan looked at the flag.

**Fix.** The flag sets the saved plan aside. It is refused for an identity that the cell has gone on to for good.

**Test.** `the_holders_are_not_asked_to_confirm_one_that_is_to_be_abandoned`, in `crates/cli/tests/cluster/recovery/unconfirmed.rs`.

**Cost.** None.

**What its tester tried.** Its script passes. The new way back also leaves a successor that has served, and the cell then cannot go on again (X474).
