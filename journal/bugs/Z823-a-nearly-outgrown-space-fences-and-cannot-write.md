# A launch with a nearly outgrown space fences the owner, and cannot write

Status: open
Found by: a tester of the fix of Z449

**How it showed.** A space was raised from 100 MiB to 1 GiB, and the files took 95 to 100 MiB. A launch with the first manifest claimed, and every put was `too_large`. Deletions worked, and nothing was lost. Release 0.7 has this too.

**Cause.** `SignedSpace::check` compares the bare files with the space, but the rule for room needs room to rewrite them too.

**Why it stays.** A boot cannot tell such a manifest from the latest one of a full volume, which must be launched to delete. A stricter check would shut that volume out for good. Stores know the largest signed space, but no message tells a boot of it.

**Fix to try.** Have stores send that space with their receipts, to launches that know the message. Refuse a launch that the rule would call full, if two zones name a larger space.

**Test.** `known_issue_a_launch_with_a_nearly_outgrown_space_leaves_a_writer`, in `crates/cli/tests/cluster/copies/space.rs`.
