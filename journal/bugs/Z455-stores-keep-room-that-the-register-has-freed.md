# Stores keep room that the register has freed

Status: open
Found by: a tester of the stores

**How it shows.** A volume was signed in the place of one that had just been retired, and could not boot for a minute. By the code that lasts up to
ten. After two drains within a minute, the first drained host kept its copy.

**Cause.** A store learns of a retirement only at its next reading of the head. The drained store's group shares only one zone with the latest homes,
so it never trusts them.

**The fix to try.** Before refusing for room, read the heads of idle volumes, at a bounded rate. Trusting any group that a head names is unsafe, since
a leaked key and one zone could then erase honest copies.

**Tests.** `known_issue_a_new_volume_gets_the_room_of_one_that_was_just_retired` and
`known_issue_a_drained_host_deletes_its_copy_though_a_second_drain_soon_follows`.
