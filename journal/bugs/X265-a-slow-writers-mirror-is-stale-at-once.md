# A boot on a sound mirror is refused as `stale` at once, if the owner seldom writes

Status: closed in 0.7, where [no boot waits for a mirror](../busy-takeover.md#the-guessing-goes). The rest of this page is of 0.6.

Found by: a tester of the SDK. It is what H46 leaves, and release 0.5 has it.

**How it shows.** With a lag of 0.7 s and two writes a second, 6 of 8 boots ended `stale` after 0.2 s. No owner is harmed. A `cp` loop that rewrites an idle owner's log has the same effect.

**Cause.** A boot waits only if the head moves during its first rest.

**Test.** `known_issue_a_claimant_waits_for_the_copy_of_an_owner_that_seldom_writes` in `crates/sdk/tests/volume/takeovers.rs`.

**Rejected.** Having every boot on an old disk wait. That delays each true alarm, and only moves the limit, as [J32](J32-a-lagging-mirror-is-called-stale.md) shows. The disk does lack an acked write, and the promises allow that refusal.
