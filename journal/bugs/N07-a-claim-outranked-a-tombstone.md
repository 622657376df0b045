# One cell's live record outranked another's tombstone

Status: fixed

Found by: a reader of the code, and then shown on real processes

**How it showed.** A volume's trail led into a cell that had been given up. One remaining cell had its tombstone, and another a live record. `manifest program` pinned
the second. `volume inspect` of an id likewise took the first cell that had any record.

**Cause.** The poll ranked claims by their move numbers, and a tombstone has none. Any cell can claim any number, also in a redirect to itself.

**Fix.** The tools follow signed redirects, and poll only where a trail is broken or has no known start. There, two claims that conflict are an error, and nothing is signed or noted.

**Rejected, on paper.** Letting the tombstone win. The manifest would be pinned to its cell, so a compromised cell could capture a live volume by claiming a tombstone.

**Tests.** `a_live_record_in_one_cell_does_not_outrank_a_tombstone_in_another`, in `crates/cli/tests/cluster/recovery/copies/births/false_claims.rs`, and the table in `volumes/heirs.rs`.

**Limit.** If a volume or its tombstone was lost with the given-up cell, nothing contradicts a compromised cell that claims it.
