# The second `cell install` carried out a withdrawn revocation

Status: fixed
Found by: the tester of the operator's tools

**How it showed.** A revocation was withdrawn in every cell between a new cell's two installs. The second gave it to the new cell, unasked. `machine enrol` likewise wrote a withdrawn signer floor into a machine's secrets.

**Cause.** Only the founding looked at the notes of withdrawals.

**Fix.** The introduction makes the same check for each order that no cell enforces, and `machine enrol` for its floor.

**Test.** `no_later_install_or_enrolment_carries_out_a_withdrawn_order`, in `crates/cli/tests/cluster/recovery/copies/lost_elders.rs`.

**Cost.** Both commands wait for the operator's choice.

**What the tester of that work tried, before any later mending.** The second install was only read. `machine enrol` now refuses a floor that the cell enforces, if a merge brings an old withdrawal back (X292).

**Since then.** See [the redesign of these notes](../pending-floors.md).
