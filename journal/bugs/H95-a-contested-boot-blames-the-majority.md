# A boot that keeps losing its claim says that no majority answered

Status: open

Found by: the fourth check of the promises. It is in release 0.3.

**How it shows.** Five clones boot at once against a cell whose nodes are 24 to 40 ms apart. Some losers end `unavailable`, rightly, but say that no
majority answered in time, while the winner's writes are acked. Nothing is lost.

**Cause.** `Claimant::tick` adds up idle ticks over all attempts. In a far cell the timeout comes before the last attempt, which alone says "contested".

**Test.** `known_issue_a_boot_that_keeps_losing_in_a_far_cell_blames_the_majority` in `crates/sdk/tests/volume/handshakes.rs` is expected to fail.

**The fix to try.** Say "contested" at the timeout if an attempt has been lost, and the cell has answered lately. Nothing has been tried yet.
