# A boot that keeps losing its claim says that no majority answered

Status: fixed

Found by: the fourth check of the promises. It is in release 0.3.

**How it shows.** Five clones boot at once against a cell whose nodes are 24 to 40 ms apart. Some losers end `unavailable`, rightly, but say that no
majority answered in time, while the winner's writes are acked. Nothing is lost.

**Cause.** `Claimant::tick` adds up idle ticks over all attempts. In a far cell the timeout comes before the last attempt, which alone says "contested".

**Fix.** At its timeout, a boot says "contested" if it has seen a rival at work, and the mesh has answered in the last half of that time.

**Tests.** `a_boot_that_keeps_losing_in_a_far_cell_blames_its_rival` and the one after it, in `crates/sdk/tests/volume/handshakes.rs`.

**Cost.** A contested boot whose majority goes in the last half of its timeout names the rival.

**What failed.** Going by the longest wait, which counts the handshake and the first request as one.

**Rejected.** A timeout for each attempt, with which a boot could last 16 times as long.
