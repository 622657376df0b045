# No spare stands in for a home whose disk is dead

Status: open
Found by: a tester of the stores

**How it shows.** A home's disk failed every operation, and its store ran on. After 100 s the volume still had two copies.

**Cause.** The owner forgets a store's debt whenever its link ends, and the other stores count any peer that answers as well.

**The fix to try.** Let a home that has been unfit for 30 s call its own spare, and keep the debt across `link_down`.

**Test.** `known_issue_a_spare_stands_in_for_a_home_whose_disk_is_dead`.
