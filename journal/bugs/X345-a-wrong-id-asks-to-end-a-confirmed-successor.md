# With a wrong id, `--go-on-from` asks to end a confirmed successor's nodes

Status: fixed

Found by: the last tester of the fixes to `recover`. It is the rest of X311.

**How it showed.** A confirmed successor needed only its activation. With another id in that flag, `recover` exited 3 and asked for recovery
nodes. No write is lost, and a run without the flag activates it.

**Cause.** The flag set the saved plan aside, and was then ignored, since the directory presumed another successor.

**Fix.** If the directory would go on from one successor and the flag names another, `recover` names both and exits 1.

**Test.** `an_unconfirmed_successor_that_alone_has_a_write_is_not_passed_over`, in `crates/cli/tests/cluster/recovery/late_logs.rs`.

**Cost.** None.
