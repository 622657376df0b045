# Pins took a volume past its space in every store

Status: fixed
Found by: testers of the stores and of their trust

**How it showed.** After a takeover with two standbys, a volume took 406 MiB in every store, where 338 are allowed. A host that kept launching boots
which never claim took one of 100 MiB to 589.

**Cause.** A launch that has asked about a head pins its files for 10 s, and the check of an append left pinned files out.

**Fix.** Pins get only the room that the volume leaves of its space and a sixteenth. The machine whose pins keep the most loses them first. The rule is in the sweep, and not in the
check of an append, so it also holds in a store that lags and fetches. Ending pins at a later epoch, as the review proposed, would have been a second rule that the first makes needless.

**Test.** `launches_that_never_claim_take_no_volume_past_its_space_and_evict_no_other_machines`.

**Cost.** A boot beside a busy owner of a nearly full volume can lose its pin, and then starts again from the next head.

**What its tester tried.** Boots were frozen early beside an owner that rewrote 60 MB in a space of 100 MiB, and others were slowed twentyfold. A store never held over 107 MiB, every takeover ended and no value was wrong, but the load was light and most of the frozen boots had already claimed.

**What its tester tried.** Its unchanged scripts passed. In seven recorded runs no store of this release passed the signed space, while stores of 0.7 in a mixed mesh did.
