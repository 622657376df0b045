# A plan put two copies in one zone

Status: fixed
Found by: a tester of the operator's tools

**How it showed.** The zones were renamed in the config, and a host was added. `stores plan` took the west's new name for a fourth zone, and the west alone then got a
write acked.

**Cause.** The planner compared a free host's zone with the names in the group, and not with where the config now has the group's members.

**Fix.** `GroupZones` places each zone of a group by its members' entries. A renamed zone changes nothing, and no host joins a zone of the config that another of the
group's zones has a member in. Counts take the smaller of the group's zones and the config's.

**Test.** `renamed_zones_change_no_group_and_never_pass_for_new_ones` and `a_host_that_turns_out_to_share_a_zone_leaves_before_another_joins_that_zone`

**What its tester tried.** Renaming all three zones changed no group, and seven drains then kept each new host in its zone.
