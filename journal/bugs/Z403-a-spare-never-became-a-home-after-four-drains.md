# A spare never became a home after four drains

Status: fixed
Found by: a tester of the operator's tools, on real processes

**How it showed.** After a group's fourth drain, 11 of 48 volumes had no copy in one zone, and no alert fired. Their new home said that it was a spare.

**Cause.** A store keeps four groups' manifests for a volume, and forgot one only once a head's record had named another. A spare has no records, so it dropped the fifth group in silence, even the owner's.

**Fix.** A group that could follow the head's always gets a place. An empty store forgets its earliest. One with files forgets the latest that no head has named, since its rule for leaving rests on the earlier ones.
A spare also forgets the groups that cannot follow the owner's, so it stops dialling dropped hosts. The review had asked for a refusal to be reported, but there is no refusal now.
A larger limit would only have put the bug off, and a store of 0.7 reads just four manifests from a peer.

**Tests.** `each_of_forty_drains_leaves_a_copy_in_every_zone` in the simulator, which fails with the planted bug `StoreLearnsOnlyFourGroups`. The earlier test of drains had no spares.

**Cost.** None that is known.

**What its tester tried.** Seven drains of a group of six, through all zones, left each of 12 volumes with three copies and its last write.
