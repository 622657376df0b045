# A stall of every disk can still cause an election as it ends

Status: open
Found by: the tester of the fix of W77

**How it shows.** The leader hands over if its disk comes back 20 ms after the others. With one shared disk, that happened in 2 of 68 stalls. No write failed.

**Cause.** One follower's sync counts as proof at once, however long it took.

**A fix to try.** Take as proof only an entry that a voter has synced promptly, and propose another after a slow one.

**Expected to fail.** `known_issue_a_stall_of_every_disk_keeps_a_leader_whose_disk_comes_back_last`, in `crates/mesh/tests/cell/far_links.rs`.
