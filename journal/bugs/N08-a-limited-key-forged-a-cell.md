# A limited key could forge the records by which cells know each other

Status: fixed

Found by: a reader of the code, and then shown on real processes

**How it showed.** A key with `program-floor` and no list of programs told a cell of another that never existed. Every mesh directory then looked out of date, and created no volume.

**Cause.** Such a record is a program floor of 0. Limits kept only the other special floor from a limited key.

**Fix.** No limited key may name a floor that starts with `tallyguard cell `. The leader checks limits before it proposes, so no entry and no state changes. A new leader refuses at
once, and from level 5 every leader is new.

**Records that were forged earlier** stay. Nothing shows which key wrote one, and to pass over a true one would let a revocation miss a cell. So the operator excuses it with a `gone-` file, as the error says.
New names then need the mark of a lost cell.

**Rejected, on paper.** A refusal in the state machine from level 5. It would use up the order's number, and would protect nothing sooner.

**Tests.** The last two in `crates/cli/tests/cluster/recovery/copies/births/false_claims.rs`. In the simulator, `no_limited_key_tells_a_cell_of_another`, which also catches the planted bug.
