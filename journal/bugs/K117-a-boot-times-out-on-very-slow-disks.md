# A boot after the leader's death times out on very slow disks

Status: open

Found by: the checks of release 0.5.

**How it shows.** With syncs of 2 s, a boot after the leader's death takes 12 to 28 s. The default timeout is 10 s, so the boot ends `unavailable`,
though only a minority has failed (P35). [Rejoins are slow too](J83-the-probe-kept-a-slow-joiner-out.md).

**Cause.** The election and the boot take several commits in a row.

**Tried.** Ballots no longer wait for the disk. Nothing has been tried for the commits.

**What is open.** With syncs of 2 s, a boot just after the leader's death ends `unavailable` at the default timeout.
`known_issue_a_boot_after_the_leaders_death_succeeds_on_very_slow_disks`, in `lab/sim/src/tests/bad_disks.rs`, is expected to fail.
With syncs of 100 ms the same boots succeed. The slow rejoin has no such test.
