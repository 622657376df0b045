# `volume inspect` called a volume in a stuck move unknown

Status: fixed

Found by: the review of release 0.3, by trying the runbooks

**How it showed.** A volume with acked writes got the same answer, and exit 0, as one that had never booted.

**Cause.** The command followed the move, and printed what the new cell said, which had not yet received it.

**Fix.** If one cell has sent the volume and the next does not know it, the command names both and exits 3.

**Test.** `a_volume_in_a_stuck_move_is_not_called_unknown`.

**Cost.** None.
