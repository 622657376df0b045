# A move that had been carried out exited 1, which means refused

Status: fixed

Found by: a tester of the operator's tools

**How it showed.** While the new cell awaited its activation, `order submit` of a move that had arrived exited 1, and so did `volume
inspect`. After its own cell's recovery, a repeat of any order exited 2.

**Cause.** A majority's unsigned refusal was a plain failure. A submit knew only current identities.

**Fix.** Every such refusal exits 3. An order to a predecessor is looked up in the successor's list of orders, and is not sent.

**Tests.** The last two in `crates/cli/tests/cluster/recovery/moves.rs`.

**Cost.** `root enrol` on a cell that awaits its activation exits 3 too, and its test says so. A command that waits for a cell's view may now wait out its timeout where it failed at once.
