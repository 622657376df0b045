# One zone's word healed a lost disk

Status: fixed
Found by: a tester of the stores and their tools, on real processes

**How it showed.** The third zone's store was of 0.7, and a hostile host redated its own history. The count passed, and a held-back advance then lost the volume.

**Cause.** A zone with no report abstained, so one vote was enough.

**Fix.** No zone abstains, whether it is old or down. [The rule](../when-a-volume-has-healed.md) has the options.

**Test.** `one_other_zone_clears_no_disk_even_if_the_third_is_silent`, and the model's planted bug `OneZoneDatesTheEpoch`.

**Cost.** If a whole zone missed a volume's first launch, that volume is listed while another zone's witness is down, or until it is launched again.

**What its tester tried.** Its script passes. The fix makes a drain's last loop wait for a second launch when a group of three hosts has a store of 0.7 (Z630).
