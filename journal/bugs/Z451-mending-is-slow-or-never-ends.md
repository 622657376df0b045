# A store never mended over a slow link, and a distant one mended slowly

Status: fixed
Found by: testers of the stores and of their limits

**How it showed.** Behind 16 Mbit/s, a store had mended 2 of 16 small volumes after 90 s, though the link had carried 179 MB. A store 20 ms away mended
at 22 MB a second, and writes stopped meanwhile when a near one died.

**Cause.** Each of 16 fetches got 2 s for a read that waited behind the others, and a late one ended them all. A fetch asked for one piece in each round
trip, and synced it before it asked for the next.

**Fix.** [Each link has a window of reads](../fetches-between-stores.md), and has stalled only if it answers none for 2 s. A volume fetches several files at once. A draft that was growing
outlasts its link. The slow link now carries 27 MB for those 24, and the distant store mends at about 400 MB a second.

**Tests.** In `fetching.rs`: `a_store_20_ms_away_mends_large_and_small_files_at_its_links_speed`, `a_distant_store_fetches_many_pieces_in_a_round_trip`,
`a_slow_link_that_both_peers_share_carries_little_twice` and `a_large_file_passes_a_link_that_keeps_breaking`. Their clock is simulated.

**Cost.** Each link may hold 24 MiB that is not yet on the disk. A mending store peaked at 144 MiB, where it had taken 29.

**What its tester tried.** A wiped store mended up to 100 MB over links that were slow or broke every 2 to 3 MB, through five kills, and onto a disk with only 200 KB more than the files and one log's draft. It always ended whole, with no draft left and at most 78 MiB of memory. Files of over 31 MB were not tried.
