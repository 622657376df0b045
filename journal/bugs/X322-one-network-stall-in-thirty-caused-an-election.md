# About one short stall of the network in thirty still caused an election

Status: fixed

Found by: the second tester of W77's fix.

**How it showed.** All TCP was dropped for 0.66 to 0.74 s. An election followed 8 of 228 stalls.

**Cause and fix.** A link came back one way only, and its voter took the stall for over. [W77](W77-a-stall-of-every-disk-caused-an-election.md#the-network) has the rule and its cost.

**Test.** `nor_does_one_after_which_the_links_at_first_work_only_one_way`, in `crates/mesh/tests/cell/far_links.rs`. In four runs of the tester's script, none of 168 stalls caused an election.
