# `recover` never finished while it had `--go-on-from`

Status: fixed

Found by: the second tester of the new rules in `recover`. The fix of X280 caused it.

**How it showed.** With the flag kept on every run, it asked for recovery nodes in place of activating the next successor.

**Cause.** The flag made every run look for a source first.

**Fix.** It is spent once the cell has gone on from that identity. Until then it sets aside only a saved plan for another.

**Test.** `an_unconfirmed_successor_that_alone_has_a_write_is_not_passed_over`, in `crates/cli/tests/cluster/recovery/late_logs.rs`.

**Cost.** None.
