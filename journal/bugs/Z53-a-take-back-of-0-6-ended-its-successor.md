# A program of 0.6 that took back an append ended its successor

Status: fixed

Found by: a tester of [the bare writer](../bare-writer.md).

**How it showed.** A new bare program took over from a running one of release 0.6, which then cut off an append that was never acked, as its manual allows. The next write of the new one failed
with `io`. Nothing was lost. It was never released.

**Cause.** Such a predecessor does not post the fixed length of its log, so the successor took all of the data for fixed.

**Fix.** A successor checks only the place of a file whose maker holds it and has posted no length.

**Test.** `a_predecessor_of_release_0_6_may_take_back_an_append` in `crates/sdk/tests/bare/repairs.rs`.

**Cost.** For that one launch, damage to that log's synced bytes shows only at the next boot. The hash of files in doubt still covers all of the data, since durability rests on it. So beside
a marker, a cut during the boot or the copy still ends the successor.
