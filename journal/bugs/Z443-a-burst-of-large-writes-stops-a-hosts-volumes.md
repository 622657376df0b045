# A burst of large writes stops a host's volumes for good

Status: fixed
Found by: a tester of copies at their limits

**How it showed.** 600 programs of one host each put 1 MB, which needs 19 s of their link. After 100 s, 598 still took no write, and the link had
carried 6.4 GB.

**Cause.** `beyond_their_share` lets one machine's links hold 128 MiB, and drops the fullest, whose pieces have nearly arrived. Each owner dials
again, and starts its piece afresh.

**Fix.** Owners send pieces of 16 KiB, which need none of that share. A longer message or answer gets its room before it is begun, and a machine's links
take turns for it. A store drops only a link that has stood still for 10 s, and logs and counts that. See [work that is moving](../moving-work.md).

**Tests.** `a_store_drops_no_link_whose_piece_is_still_arriving`, `a_store_answers_every_read_of_a_burst`, `a_link_that_is_over_its_machines_share_is_dropped_only_once_it_has_stalled`

**Cost.** That page has it, and what failed. The first version made [Z720](Z720-a-redial-in-the-middle-of-a-record-stops-a-volume.md) likely.

**What its tester tried.** 100 programs each put 1 MB over 150 Mbit/s, while two stores were cut off, killed or wiped in mid-burst. Every write was acked within 20 s, and one store's files alone then had them all.
