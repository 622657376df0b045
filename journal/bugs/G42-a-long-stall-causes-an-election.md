# A stall of the whole network for over a second causes an election

Status: open
Found by: a tester of the fixes to membership

**How it shows.** Stalls of 1.2 s and 2 s raised the term every time, and 0.5 s never did. No call failed. Release 0.3 does the same.

**Cause.** A leader that hears no majority for 1 s steps down, and followers give it up as soon. Each sees what it would see if it
alone were cut off.

**Test.** `known_issue_a_stall_of_every_link_for_two_seconds_causes_an_election` in `crates/mesh/tests/cell/far_links.rs`.

**The fix to try.** A leader that hears nobody could keep its term and only stop offering service. Nothing has been tried yet.
