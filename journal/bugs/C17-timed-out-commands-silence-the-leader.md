# Commands that had timed out kept a leader from answering `status`

Status: fixed
Found by: the review of release 0.3, by reading

**How it showed.** While the disks were stalled, 60 abandoned commands left the leader silent, so its fault was not named.

**Cause.** A proposal kept one of 16 admin places until the log answered it.

**Fix.** It gives up the place after 1 s, and is still answered. The core bounds its proposals at 512. Freeing the place when
the connection closes was not built: a caller who hangs up at once could then fill the queue without limit.

**Test.** `commands_that_time_out_on_stalled_disks_do_not_keep_the_leader_from_answering` in
`crates/cli/tests/cluster/node/disks.rs`.

**Cost.** None.
