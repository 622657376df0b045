# One zone kept a volume from booting in the others

Status: fixed
Found by: a tester of the stores' trust

**How it showed.** An owner skipped one zone, which then fetched from the owner's slow store, though the third was idle. Boots failed for 73 s. In release 0.7, up to half of the boots
beside a busy owner that skipped a zone also ended `unavailable`. That had become rare by chance: with only the fetches mended, 1 of 48 boots failed.

**Cause.** A fetch left a peer only if one piece took over 2 s. A store that read a later head answered `Passed`, and the boot started again, though
a fetch would have given its receipt.

**Fix.** A slow fetch [races the other zones](../fetches-between-stores.md), each into a draft of its own. A boot that has one zone's receipt keeps its question for 2 s.
The ten volumes of the first script now boot in 1.8 s.

**Tests.** `a_store_mends_from_a_quick_peer_and_not_from_a_slow_one`, `a_peer_that_slows_after_it_has_won_is_left`, `a_quick_liar_wins_only_once`,
`a_spare_that_is_called_waits_for_neither_a_dead_home_nor_a_slow_one` and `a_boot_with_one_receipt_gives_a_store_that_has_passed_its_head_two_seconds`.
`the_same_holds_while_fetches_race_over_slow_links` plays the stores' seeded faults over links so slow that small files are raced.

**Cost.** A fetch of up to 16 MiB that a program waits for comes from every zone, so twice or three times, while the links have slack. A race takes room for up to three drafts of a file.
A boot whose head is really gone from the second zone tries the next after 2 s, and no longer at once.

**What its tester tried.** With either peer held to 0.2 or 2 Mbit/s, a wiped store mended 60 MB in 1 to 6 s. Races for a checkpoint of 14 MB on a nearly full disk ended well. Lying peers were not tried.
