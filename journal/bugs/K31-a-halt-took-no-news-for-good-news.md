# `recover halt` exited 0 when no node had shown it the seats

Status: partly fixed (open if no node that answers can show the seats that the config lacks)
Found by: a tester of the operator's tools, who was trying the fix of [K03](K03-verdicts-counted-only-the-configs-seats.md)

**How it showed.** The config lacked two seats that were a majority. The command exited 0, and the cell acked a write, in two cases. In one
the nodes' answers came 2.5 s late. In the other it was run again, after its first run had halted the only node that knew of those seats.

**Cause.** No status counted as no unlisted seat. A status had 2 s, while the halt had the whole timeout.

**Fix.** Exit 0 needs a status from every node that halted, and the state in at least one status. The status gets the same timeout as the halt.

**Rejected, on paper.** Noting unlisted seats in the directory: another copy would lack the note, and one host's lie would stay for good.
Halting nothing until the config lists them: one host could then block every halt.

**Tests.** The last three in `crates/cli/tests/cluster/recovery/halts.rs`.

**Cost.** A halt that finds only restarted nodes exits 3, where it exited 0. A seat that neither answers nor refuses the connection delays
`draft-halt` and the halt by one `--timeout`, where it took 2 s. Neither stops a recovery.

**Limits.** A node of release 0.1 gives no status that these tools read, so its halt still counts the config's seats. If every node that
answers was cut off before the seats were added, none knows of them. `status` keeps no notes either, so with only restarted nodes in reach it
says `CLOSED`, as in K03.

**Expected to fail.** `known_issue_a_halt_is_not_called_done_by_nodes_that_never_heard_of_the_other_seats`, in `halts.rs`, where relays
answer as such nodes would. `known_issue_a_halt_of_release_0_1_counts_the_seats_that_the_config_lacks`, in `upgrade/from_0_1.rs`. K03's test
shows the `CLOSED`.
