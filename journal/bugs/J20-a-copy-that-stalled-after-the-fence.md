# A copy that stalled after the fence left the volume with no owner

Status: open, as a case of H96. Its fix went with [the waits for mirrors](../standbys.md#what-went).

Found by: the fix of H48, by reading. Release 0.3 has it.

**How it showed.** A boot on a live copy fenced the owner. The copy then stood still for over 3 s, and the boot ended `stale`, whatever its timeout. Nothing was lost.

**Cause.** After its fence, a boot gave a disk five pauses. The time that it had spent before the fence also counted against its timeout.

**Fix.** While the volume has no owner, the boot waits for a whole timeout from the disk's last growth. The wait for the mesh starts afresh too.

**Test.** `a_claimant_that_has_fenced_waits_out_its_timeout_for_a_copy_that_stalls`, in `crates/sdk/tests/volume/takeovers.rs`.

`known_issue_a_copy_that_stops_for_good_at_the_fence_boots_or_fences_nobody`, in the same file, shows what is left.

**Cost.** A boot whose copy stops for good after the fence takes its timeout to say so. No rule can spare that owner, since until the fence such a copy is like any other.
