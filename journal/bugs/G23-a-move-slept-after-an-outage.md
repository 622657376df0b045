# After an outage, a move slept for up to as long again

Status: open

Found by: a tester of the fixes to relays

**How it showed.** The way to the new cell took connections and carried nothing for 40 s. The volume then stayed out of
service for 25 s more. It came with the fix of C16, and is in no release.

**Cause.** An address's wait doubles without limit, and a batch was not sent again while it waited on a dead connection.

**What failed.** One attempt of 2 s at a time ran beside the patient ones, once the wait was over 4 s. The volume was then
back in 0.2 s, but C16's `a_move_ends_though_every_answer_of_the_new_cell_is_late` failed, so it was undone. Probably the
short attempts keep a slow far end's queue growing. Rarer ones, or TCP keepalive, were not tried.

**Test.** Expected to fail: `known_issue_a_batch_is_not_sent_again_beside_a_long_wait`, in `crates/node/src/migration_sender.rs`.
