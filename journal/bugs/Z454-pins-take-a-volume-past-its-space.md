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
