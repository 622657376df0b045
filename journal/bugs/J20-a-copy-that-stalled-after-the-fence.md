# A copy that stalled after the fence left the volume with no owner

Status: fixed in 0.7, where [no boot guesses that a mirror will keep up](../busy-takeover.md#the-guessing-goes). The rest of this page is of 0.6.

Found by: the fix of H48, by reading. Release 0.3 has it.

**How it showed.** A boot on a live copy fenced the owner. The copy then stood still for over 3 s, and the boot ended `stale`, whatever its timeout. Nothing was lost.

**Cause.** After its fence, a boot gave a disk five pauses. The time that it had spent before the fence also counted against its timeout.

**Fix.** While the volume has no owner, the boot waits for a whole timeout from the disk's last growth. The wait for the mesh starts afresh too.
Release 0.5 [removed that wait](../standbys.md#what-went), and 0.6 has it again.

**Test.** `a_claimant_that_has_fenced_waits_for_a_copy_that_stalls`, in `crates/sdk/tests/volume/takeovers.rs`.

`known_issue_a_copy_that_stops_for_good_at_the_fence_boots_or_fences_nobody`, in the same file, shows what is left.

**Cost.** A boot whose copy stops for good after the fence takes its timeout to say so. Until the fence such a copy is like a synchronous replica, which is
promised a takeover. [Both ways out](../busy-takeover.md#which-disk-may-fence) were worse.
