# A promoted standby does not wait for its mirror

Status: fixed
Found by: a second reading of the tests of mirrors

**How it showed.** When boots stopped guessing about mirrors, the tests with mirrors that lag went on playing only plain boots, which can no longer fence at all. The manual now sends such failovers to `volume promote`.
Played as a promoted standby, the same mirrors make it fence the owner and then end with `stale`, even if a pass comes after every second write. The volume has no owner until the next launch. Nothing is lost.

**Cause.** Two looks that find the same files make a refusal final, and nothing waits between them. Release 0.6 waited for its timeout after its own fence. [The journal](../busy-takeover.md) chose to drop that wait,
but the manual and the known issues did not say so.

**Fix.** A promoted standby that has fenced rests between its looks, and no refusal stands until it has rested for a timeout. That guesses nothing about the disk: the operator has said that it gets every write,
and the standby knows that it has stopped the owner. Only rests count, so a slow load cannot use up the wait. A mirror that never gets the write still ends `stale`, and every other boot is still refused at once.

**Tests.** `a_promoted_standby_on_a_mirror_boots_or_fences_nobody`, `a_promoted_standby_that_has_fenced_waits_for_a_copy_that_stalls` and `a_promoted_standby_whose_copy_never_gets_the_last_write_is_stale_in_the_end`
