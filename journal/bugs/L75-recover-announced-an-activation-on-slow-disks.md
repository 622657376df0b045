# `recover` announced an activation of a cell that only had slow disks

Status: fixed

Found by: a tester of the last fix of [K10](K10-slow-disks-made-status-say-closed.md)

**How it showed.** Syncs took 600 to 800 ms, and no write failed. `recover` at times said that the cell "is now" the identity that it already had, and told the holders to enrol. Nothing was changed.

**Cause.** A cell that showed its majority, but had not answered a challenge within 2 s, was taken to await its activation.

**Fix.** Unless a node says that it awaits an activation, such a cell is challenged again, for up to a minute. One that is slower still, or in which a host lies, is activated again, which is harmless.

**Test.** `recover_announces_no_activation_of_a_cell_that_is_only_slow_to_answer`, in `crates/cli/tests/cluster/middleman/verdicts.rs`, fails without the fix.

**Cost.** With no plan on file, `recover` takes up to a minute longer to activate a cell whose nodes give no status.

**What failed.** A second challenge of 10 s. The tester's script still showed the bug, since each attempt starts afresh, with twice the time of the last.
