# A burst of large writes stops a host's volumes for good

Status: open
Found by: a tester of copies at their limits

**How it shows.** 600 programs of one host each put 1 MB, which needs 19 s of their link. After 100 s, 598 still took no write, and the link had
carried 6.4 GB.

**Cause.** `beyond_their_share` lets one machine's links hold 128 MiB, and drops the fullest, whose pieces have nearly arrived. Each owner dials
again, and starts its piece afresh.

**The fix to try.** Have owners send pieces of about 16 KiB. Have a store reserve room for a whole message before it reads it, and drop only stalled
links. Merely pausing the emptiest links would starve their beats.

**Test.** `known_issue_a_store_drops_no_link_whose_piece_is_still_arriving`.
