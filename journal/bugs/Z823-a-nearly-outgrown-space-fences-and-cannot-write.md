# A launch with a nearly outgrown space fences the owner, and cannot write

Status: fixed
Found by: a tester of the fix of Z449

**How it showed.** A space was raised from 100 MiB to 1 GiB, and the files took 95 to 100 MiB. A launch with the first manifest claimed, and every put was `too_large`. Deletions worked, and nothing was lost. Release 0.7 has this too.

**Cause.** `SignedSpace::check` compares the bare files with the space, but the rule for room needs room to rewrite them too.

**Fix.** A boot cannot tell such a manifest from the latest one of a full volume, which must be launched to delete. So a store now tells a boot of a larger
signed space, in a message that release 0.7 ignores. If two zones do, the boot asks the rule for room whether it could add a key, now or after a rewrite, and otherwise ends with
`bad_request` before it fences or claims.

**Tests.** `a_launch_with_a_nearly_outgrown_space_leaves_a_writer`, which was the expected failure, and
`a_launch_with_an_earlier_space_takes_over_if_a_spill_would_make_room`, in `crates/cli/tests/cluster/copies/space.rs`.

**Cost.** One message to such a boot. It is refused even if merges would have made room. Stores of 0.7 say nothing, and the launch then claims as before.

**What failed.** The first check left out the room that a spill makes, and would have refused launches with 77 to 84 MB that could write. The final one agreed with
what an unchecked launch did at each of 19 sizes from 20 to 95 MB.

**What was left.** A fixed share of the space. A volume with no segments is full at under half, and one with segments at about 85%.

**What its tester tried.** Its script passed. After all stores had restarted, a standby with the earlier manifest took over and wrote at 40 to 80% of its space, and was refused at 88% and above, where a standby with the latest manifest then took over.
