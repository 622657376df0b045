# One cell's live record outranked another's tombstone

Status: fixed

Found by: a reader of the code, and then shown on real processes

**How it showed.** A volume's trail led into a cell that had been given up. One remaining cell had its tombstone, and another a live record. `manifest program` pinned
the second. `volume inspect` of an id likewise took the first cell that had any record.

**Cause.** The poll ranked claims by their move numbers, and a tombstone has none. Any cell can claim any number, also in a redirect to itself.

**Fix.** The tools follow signed redirects, and poll only where a trail is broken or has no known start. There, two claims that conflict are an error, and nothing is signed or noted.

**Rejected, on paper.** Letting the tombstone win. The manifest would be pinned to its cell, so a compromised cell could capture a live volume by claiming a tombstone.

**Tests.** `a_live_record_in_one_cell_does_not_outrank_a_tombstone_in_another`, in `crates/cli/tests/cluster/recovery/copies/births/false_claims.rs`, and the table in `volumes/heirs.rs`.

## A claim that nothing contradicts

In release 0.5 a compromised cell could claim any volume of a lost cell, even a destroyed one. Now a claim counts only
if the operator names that cell with `manifest program --cell`. A drain, which had its own poll, refuses such a volume too, and now also heeds a retired cell's saved tombstones.

**Test.** `one_cells_claim_to_a_lost_cells_volume_needs_the_operators_word`. An honest move that the register missed stands in for the lie, since the tools cannot tell them apart.

**Cost.** That honest case needs a merge, or the flag.

**Rejected, on paper.** Having the cell show the signed order of the move. Cells would have to keep every such order, and an old one would still pass after the volume had gone back and been destroyed.

**What its tester tried.** A cell that had the volume before the lost cell is still believed without the operator's word, and a deleted key signed again (X82). A recovery from old logs stood in for the compromise. That has since been fixed.
