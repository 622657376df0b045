# A launch that only reads leaves the old group in power

Status: fixed
Found by: draining hosts by the manual, on real processes

**How it showed.** All three hosts of a volume were drained, one at a time. The volume was signed for each new group. It was launched with two of them, the last included, but only read. `volume copies`
then showed three copies on the new hosts, and `stores safe-to-stop` called each old host safe. With the third old store stopped, the first manifest was launched on a dropped host, and two dropped stores
got its write acked. Those two were then stopped for good, and the newest manifest's boot was refused with `stale`. No program got a wrong answer.

**Cause.** Only a record names the group, and an instance that only reads writes none. The manual says that the group holds from the next write on. But its closing check passes without
that write, no command shows the head's group, and the planner goes by what was signed. So hosts that were dropped long ago still count as the volume's zones.

**Fix.** An owner whose group differs from the head's makes an empty write at once, through `Log::wants_a_record`. So does one that is the first with copies. At first an empty volume was left out, and the planner still went by what was signed. [The head now owns the group](../who-owns-the-group.md).

**Test.** `a_launch_that_only_reads_shuts_out_the_older_manifests`, `hosts_that_were_drained_before_a_volumes_first_write_get_no_write_acked` and
`a_second_zone_is_not_drained_until_a_volume_that_was_never_written_has_left_the_first_group`
