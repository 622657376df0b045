# One store's word emptied `stores outdated`

Status: fixed
Found by: a tester of hostile hosts, and a tester of the operator's tools

**How it showed.** A hostile spare reported the new group for a volume that had never been launched, so a second zone was drained. On a host's copy of the mesh directory,
the command always listed nothing.

**Cause.** The tools took the highest group that any one holder reported, even for an empty head. The command also lacked the check for a machine's copy.

**Fix.** [One survey](../one-survey.md) believes the highest group on which holders in two zones agree, and none for an empty head. It refuses a machine's copy.

**Test.** `one_zones_word_does_not_show_that_a_volume_has_left_its_group`, and the end of `every_check_fails_until_a_volume_that_another_directory_signed_is_merged_in`

**Cost.** While two zones are down, every volume that has ever changed its group is listed.

**What its tester tried.** The outdated list emptied only after each launch, in seven drains. A lying store was not tried, and reading found no way for one zone to empty it.
