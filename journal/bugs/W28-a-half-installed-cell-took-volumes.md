# A half-installed cell took volumes, and registered ones then never booted

Status: fixed
Found by: the tester of volumes and several cells

**How it showed.** A rebalance came before the last `cell install`. That then took the new cell's records for a sign that names might be used, and entered none.

**Cause.** The tools let volumes move to a cell with no tag, as an upgrade from 0.4 needs.

**Fix.** That of [K104](K104-a-revocation-missed-a-cell-that-old-tools-moved-to.md): the old cell refuses the move.

**Test.** `holders_may_enrol_in_copies_of_their_own`, in `crates/cli/tests/cluster/recovery/copies/second_founding.rs`, which used to make that very move.

**Cost.** As for K104.

**What its tester tried.** The first script passes. It still fails with the new tools if the old cell runs 0.5 (X84). That has since been fixed.
