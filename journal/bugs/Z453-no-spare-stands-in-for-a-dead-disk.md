# No spare stands in for a home whose disk is dead

Status: fixed
Found by: a tester of the stores

**How it showed.** A home's disk failed every operation, and its store ran on. After 100 s the volume still had two copies.

**Cause.** The owner forgot a store's debt whenever its link ended, and the other stores count any peer that answers as well.

**Fix.** A home whose probes have failed or stalled for 30 s counts itself as lost, and calls its own spares. A volume's failure now causes a probe, and a
faulty disk is probed every few seconds, so a short fault calls nobody. The owner counts a home as absent until it has been greeted on a new link.
[The rule](../calling-spares.md) has the rest.

**Test.** `a_spare_stands_in_for_a_home_whose_disk_is_dead`, which was the expected failure, and `no_spare_stands_in_for_a_disk_that_fails_briefly`.

**What failed.** To keep the debt until a receipt pays it would have an idle owner call spares for ever, since a store that returns is not sent the old record.
So the greeting forgives what two zones have already.

**Cost.** One probe every four seconds while a disk has a fault.

**What its tester tried.** Spares that were called during a slow removal held if all their files were already listed (one run with kv, one with SQL). Two spares' leaving beside a home's return was only read, and looks sound, since each needs all three homes' word.

**What its tester tried.** With two homes' disks dead, spares stood in and the owner's longest wait was 0.4 s. Three runs of 7 minutes with wipes, cuts, power cuts and stuttering disks, two of them with stores and programs of 0.7 mixed in, lost no ack.
