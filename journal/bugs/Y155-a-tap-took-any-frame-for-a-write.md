# A test took the reply to a repeated request for the next write's ack

Status: fixed. The fault was the test's, and no acked write was lost.

Found by: a run of the tests at a load of over 200.

**How it showed.** In `an_owner_paused_for_30_seconds_with_writes_in_flight_wakes_fenced`, the successor lacked the write whose ack the test believed it was holding.

**Cause.** `Tap::catch` returned for any held frame. A program repeats a request after 400 ms, so a slow write gets two replies. The test caught the second, and
began to hold requests before the next write had passed. With 300 ms of delay each way in the tap, it failed in 3 runs of 3. The owner then called that write fenced and in doubt, which is right.

The attacks `pause` and `fork`, and the demo of a paused owner, could likewise go on before their write was made, and so try less than they said.

**Fix.** `catch` waits for a frame whose counter is above all those before the hold. An ack's counter is the cell's own word that it has the write.
The test is unchanged, and passes with that delay.

**Test.** `a_tap_takes_no_other_frame_for_a_write_or_its_ack`, in `crates/cli/tests/cluster/scenarios/owners.rs`.

**Cost.** None.
