# The count reported lost files, though none were lost

Status: fixed
Found by: a tester of the stores and their tools, on real processes

**How it showed.** With one zone rebooting during 40 first launches, up to 7 volumes stayed listed, and the runbooks' loops never ended.

**Cause.** A spare that first read the head after the claim needed the word of both other zones, and one of those had missed the claim too.

**Fix.** A store's own zone can clear it. A boot needs two zones, so each store has either its own zone or both others as witnesses. [The rule](../when-a-volume-has-healed.md) has the options.

**Test.** `no_spare_has_lost_anything_because_another_zone_was_down_for_a_first_launch`, `a_new_disk_is_cleared_by_its_own_zone_or_by_both_others` and the model `held_advance.rs`.

**Cost.** None.

**What its tester tried.** Its script passes. Drains of twelve volumes, with three and six hosts and the old host up or dead, all ended with a clean count.
