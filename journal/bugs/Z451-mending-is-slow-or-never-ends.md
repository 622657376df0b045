# A store never mends over a slow link, and a distant one mends slowly

Status: open
Found by: testers of the stores and of their limits

**How it shows.** Behind 16 Mbit/s, a store had mended 2 of 16 small volumes after 90 s, though the link had carried 179 MB. A store 20 ms away mended
at 22 MB a second, and writes stopped meanwhile when a near one died.

**Cause.** Each of 16 fetches gets 2 s for a read that waits behind the others, and a late one ends them all. A fetch asks for one piece in each round
trip.

**The fix to try.** Give a read 2 s for each that is ahead of it on its link, and ask for several pieces at once. A deadline that any byte renews
would let one hostile peer hold every turn.

**Test.** `known_issue_a_distant_store_fetches_many_pieces_in_a_round_trip`. None shows the slow link.
