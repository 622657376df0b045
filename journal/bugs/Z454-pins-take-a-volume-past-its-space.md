# Pins take a volume past its space in every store

Status: open
Found by: testers of the stores and of their trust

**How it shows.** After a takeover with two standbys, a volume took 406 MiB in every store, where 338 are allowed. A host that kept launching boots
which never claim took one of 100 MiB to 589.

**Cause.** A launch that has asked about a head pins its files for 10 s, and `live_bytes` leaves pinned files out.

**The fix to try.** End a pin at a later epoch, and when the files would pass the limit. Drop the greediest machine's first, or it evicts honest
boots.

**Test.** `known_issue_launches_that_never_claim_take_no_volume_past_its_space`.
