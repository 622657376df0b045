# Spares undid a freeze, and the frozen copies were deleted

Status: fixed
Found by: reading where spares meet a recovery that loses writes, and then six real stores

**How it showed.** A recovery from old logs lost writes. All three homes froze, and boots said `mesh_behind`, as they should. Then one zone's stores were paused for 45 s.
A volume whose whole record was lost now booted empty, and one that had lost its last owner's writes booted on the state before them. After one write the homes thawed, and deleted the lost writes' logs.

**Cause.** A silent zone makes both other spares stand in, and a spare has none of the homes' evidence. It could vouch for an empty volume with no files at all, and could
fetch an old head from a frozen home. Two spares are two zones.

**Fix.** Only a home vouches for an empty volume, and a store tells peers where a head is only while it trusts the head. A boot also counts no receipt from a zone that has a frozen store.
It would not do for frozen stores to call no spares, since those may stand in before the recovery.

That left a hole while the homes could not be reached, which [a rule for the boot](../lost-writes-among-spares.md) has since closed. It replaced the rule on frozen zones.

**Test.** `spares_do_not_vouch_for_a_head_that_the_homes_know_to_be_behind`
