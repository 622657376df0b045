# A waiver went on to a successor that had no log

Status: fixed

Found by: a tester of recovery. Release 0.5 has it.

**How it showed.** The disks were full, or the power failed, as the successor began to write. The next `recover --waiver` made it current, and every later run found too few logs.

**Cause.** A node counted the empty `.owner` and `.starting` files as logs, and nothing led back.

**Fix.** Those do not count. A torn checkpoint still does, since only a node that has that charter can read it. So `--abandon` now leads back from a current identity
that was sent from this directory, that no quorum is known to have confirmed, and from which no plan has been sent. The error names the flag. The plan from the old logs then passes every
check that it would have without the detour.

**Test.** `a_waiver_does_not_go_on_to_one_that_has_made_only_its_markers` and the next, in `crates/cli/tests/cluster/recovery/unconfirmed.rs`.

**Cost.** None.

**What its tester tried.** Its script passes, also with `full` and `named`. With a vacant seat and an empty checkpoint, `--go-on-from` and `--abandon` each advise the other (X472).
