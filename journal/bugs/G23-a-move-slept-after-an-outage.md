# After an outage, a move slept for up to as long again

Status: fixed

Found by: a tester of the fixes to relays

**How it showed.** The way to the new cell took connections and carried nothing for 40 s. The volume then stayed out of
service for 25 s more. It came with the fix of C16, and is in no release.

**Cause.** An address's wait doubles without limit, and a batch was not sent again while it waited on a dead connection.

**Fix.** Once the wait is over 4 s, one attempt of 2 s at a time runs beside the patient ones.

**Test.** `an_address_is_tried_again_beside_a_long_wait`, in `crates/node/src/migration_sender.rs`.

**Cost.** One more thread and connection for each address that has timed out twice. A way that needs over 2 s even when it
is back still waits for the patient attempt.
