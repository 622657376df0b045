# Stores kept room that the register had freed

Status: fixed
Found by: testers of the stores and of their trust

**How it showed.** A volume was signed in the place of one that had just been retired, and could not boot for a minute. By the code that lasted up to
ten. After two drains within a minute, the first drained host kept its copy.

**Cause.** A store learned of a retirement only at its next reading of the head. The drained store's group shares only one zone with the latest homes,
so it never trusted them.

**Fix.** A store that refuses a volume for room reads the heads of all that take room, whatever beats it hears. And a store trusts the homes of a group that its own host's plan has.
[A store's room](../stores-room.md) has the options.

**Tests.** `a_new_volume_gets_the_room_of_one_that_was_just_retired_whether_or_not_its_owner_beats`, `a_store_that_lacks_room_for_good_reads_each_head_only_now_and_then` and
`after_two_quick_drains_the_first_host_deletes_its_copy_once_its_plan_has_the_latest_group`.

**Cost.** While a store refuses volumes for room, it reads up to 500 heads a second on average, and each at most every 2 s.

**What its tester tried.** Three drains within five seconds, with hosts listed by name and once with the first store down, left three copies and every value, and the old hosts deleted theirs a minute later. A new volume got a retired one's room at once.
