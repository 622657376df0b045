# `status` called a serving or paused cell closed

Status: fixed
Found by: the review of release 0.3, in its check of the promises

**How it showed.** With two voters paused or out of the workstation's reach, and the rest restarted, `status` said that
a majority had restarted and that only a recovery opens the cell. The checklist then kills the nodes that would resume.

**Cause.** The tool repeated any one node's condition. A node with no state took the number of voters from the charter,
and its seats from its host's config. With no view, the tool took the number of seats for the number of voters.

**Fix.** Neither can know the number of voters, so both assume three. The tool counts the seats itself, and says
restarted or halted only if fewer than two are silent or could resume. With two silent seats the verdict is out of
reach. `TallyguardCellClosed` counts in the same way.

**Tests.** `no_recovery_is_called_for_while_two_voters_may_resume` in `crates/ops/src/status/tests.rs`, and
`one_host_neither_calls_for_a_recovery_nor_silences_an_alert` in `crates/cli/tests/cluster/dashboard.rs`. The second
replaces a test in which one node's claim to lead silenced the alert.

**Cost.** A cell of five that has truly lost three voters is called out of reach while its other two do not answer.
