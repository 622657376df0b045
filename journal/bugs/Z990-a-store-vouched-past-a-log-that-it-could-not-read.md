# A store vouched for a recovered head past a log that it could not read

Status: fixed
Found by: a tester of the core, by reading; the simulator then showed it

**How it showed.** A recovery lost writes. A store with the proof could not read its log, for want of a permission or since the disk failed the read. With another zone away, the volume booted on the old state.

**Cause.** A failed read passed for the end of the log, and a file that could not be opened for one that is absent. If the head's record was in that log too, the store fetched a peer's shorter log, and put that in its place.

**Fix.** While the head has no owner, as after a recovery, a store with a log or a checkpoint that it cannot read says `Unusable`, and does not mend. It tries the read again at each look, and so at each boot, and then reads the head afresh.

**What was not chosen.** The store could vouch and add a warning for the boot. A program of release 0.7 would ignore that, and the mending would still destroy the proof.

**Test.** `a_store_that_may_not_open_its_log_vouches_for_no_recovered_head` and `nor_does_one_whose_disk_fails_to_read_it`, with the planted bug `UnreadLogProvesNothing`.

**Cost.** After a recovery or a fence, such a store counts as away until the file can be read or is removed, or the volume is claimed.

**What its tester tried.** On real processes, a store that could not read its log, its label or the volume's directory let no old state boot while another zone was away.
