# In a group of four, no standby took over from a lost zone

Status: fixed
Found by: reading the rule of takeovers beside the sizes that a group can have

**How it showed.** Under `dev --hosts 4`, zone 0 has two hosts. Its stores and the owner were killed, and a standby in zone 1 waited for ever, though the other
two zones had the volume. A group has that shape if four hosts are planned together, or after hosts are drained from two zones of a group of six.

**Cause.** A takeover needed the word of over half of the group's stores, and the lost zone had half. The model and the simulator had groups of three and six only.

**Fix.** The word of all the stores of two zones is enough too. An owner that those stores miss reaches one zone at most, so it cannot write, and the volume cannot flap.
Only for a group of four does that differ from a majority.

**Test.** `a_standby_acks_within_two_seconds_of_a_zones_death_in_a_group_of_any_size`. The model of takeovers now tries every size, and the old rule is stuck there.
