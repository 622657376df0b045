# An owner that had carried on could not follow its volume back

Status: fixed
Found by: a recorded run with recoveries and moves

**How it showed.** A cell was recovered, and its programs carried on. Their volumes then moved to another cell and back. From then on every call was `unavailable`, and no program exited.
Standbys with copies took over from those well owners.

**Cause.** An instance remembers which identity a recovery has replaced, and took a later welcome on that route only with an activation that lists it.
A move back names the successor itself, and a handshake with the identity that it asked for fetches no activation.

**Fix.** The identity that was asked for is taken too, if its generation is later than the replaced one's.

**Test.** `an_owner_that_has_carried_on_follows_its_volume_away_and_back`
