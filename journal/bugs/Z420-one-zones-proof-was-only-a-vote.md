# A volume booted on an old state beside a store that had proof of the loss

Status: fixed, while that store answers within two seconds
Found by: a reading of the manual's limits for those that can be fixed

**How it showed.** Two zones acked writes that a recovery then lost, and one of them got an empty disk. The other's store was up and frozen, yet the volume booted on the older state.
After its first write the head had passed the proof, so that store thawed and deleted it.

**Cause.** A store has no key, so its word was only a vote, and one zone must not be able to stop a boot. Nobody read the log itself.

**Fix.** A frozen store names the log that proves the loss. After a recovery, a boot or a renewal waits two seconds for every store, fetches such a log, and opens it with the volume's key.
What opens is judged like the boot's own disk, against a head that is read afterwards. The store also gives that log a second name, which outlasts the head's passing.
[One page](../proof-from-one-zone.md) has the options.

**Test.** `one_zones_proof_of_even_the_last_ack_stops_a_boot` and the three after it in the simulator, with the planted bug `OneZonesProofIsOnlyAVote`.
`one_zones_proof_stops_the_boot_and_outlasts_a_volume_that_goes_on_without_it` plays it on real processes, in place of the test that asserted the bad outcome.

**Cost.** The first boot after a recovery takes two seconds longer while any store of the group is away or mending. A hostile store can stretch that to about 22 s by sending a long log.

**What its tester tried.** A tester read it, and in nine recorded recoveries from old disks, at least eight of them with a lagging zone, no lost volume served. The two seconds' wait for a dead host made no standby take over, even with timeouts of 2 s, and no store kept a proof in runs without a loss.
