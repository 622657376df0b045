# `order move` succeeded with the volume in a third cell

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** Another laptop had moved a volume to `second`, and on to `third`. `order move --to second` exited 0.

**Cause.** The old cell took the order as a repeat with nothing to send, and nobody asked the new one.

**Fix.** Every move, also one from `order submit`, ends with the new cell's signed word on each volume.

**Test.** `a_move_succeeds_only_if_the_volume_is_then_in_that_cell`.

**Cost.** One inspection for each volume, sixteen at a time.
