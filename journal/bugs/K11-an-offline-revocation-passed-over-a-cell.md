# A revocation that was signed offline passed over a cell in silence

Status: fixed
Found by: a tester of the fixes

**How it showed.** The machine with the key had a directory from before the second cell. `revoke-machine --out` and `order submit` both exited 0, with no
`--cell`, and the second cell served the machine.

**Cause.** Only the online command looked for other cells. The offline one cannot, and an order does not say that it is meant for all.

**Fix.** `order submit` carries the order out, and then fails unless every cell signs that it has the revocation and knows of no further cell. Only the
order's own `--cell` narrows that, as with the online command.

**Test.** `a_submitted_revocation_succeeds_only_once_every_cell_has_it` in `crates/cli/tests/cluster/recovery/copies/late_revocations.rs`.

**Cost.** A script that submits one such order for each of several cells must add `--cell`, or all but the last exit 2. One cell sees no change.
