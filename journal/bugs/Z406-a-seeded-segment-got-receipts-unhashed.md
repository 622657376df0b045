# A seeded segment got receipts unhashed

Status: fixed
Found by: a tester of the operator's tools, on real processes

**How it showed.** Two homes were seeded from a copy with one damaged block. A boot and its write were acked, which made the sound old directory stale. The next boot ended `corrupt`.

**Cause.** A store took every segment that it found on its name and length, and hashed an unknown one only in the background.

**Fix.** A segment counts only if this store has hashed that very file. One that its list lacks is hashed before any receipt, and so is one with another inode, or a later time of writing or of birth.
That covers a restored backup too, at a start or under a running store. A segment that fails its hash leaves the list, which a restart used to forget. A new link, owner or mode still stops no write.

**Tests.** `a_segment_that_the_store_has_not_hashed_gets_no_receipt`, which catches the planted bug `StoreBelievesNames`, `a_restart_does_not_make_a_store_forget_that_a_segment_is_damaged`,
`a_segment_that_was_copied_or_written_is_foreign_but_one_with_a_new_mode_is_only_touched` and `a_segment_that_was_never_hashed_or_has_failed_is_foreign`.

**Cost.** One more sync for each segment, so that a power cut does not empty the list. A seeded or copied store gives no receipt for a volume until it has read all its segments.

**What its tester tried.** Damaged segments restored into new directories got no receipt. Restored in place with `cp -a`, they did, and a write was acked (Z577).
