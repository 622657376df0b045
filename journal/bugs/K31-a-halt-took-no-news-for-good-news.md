# `recover halt` exited 0 when no node had shown it the seats

Status: fixed where a listed gateway reaches the cell, as [K03](K03-verdicts-counted-only-the-configs-seats.md) tells; otherwise a stated limit
Found by: a tester of the operator's tools, who was trying the fix of [K03](K03-verdicts-counted-only-the-configs-seats.md)

**How it showed.** The config lacked two seats that were a majority. The command exited 0, and the cell acked a write, in two cases. In one
the nodes' answers came 2.5 s late. In the other it was run again, after its first run had halted the only node that knew of those seats.

**Cause.** No status counted as no unlisted seat. A status had 2 s, while the halt had the whole timeout.

**Fix.** Exit 0 needs a status from every node that halted, and the state in at least one status. The status gets the same timeout as the halt.

Release 0.1 was exempt, since the tools could not read its status. A halt now reads it (`control/src/status_of_0_1.rs`), and the exemption
is gone. No other command does.

**Rejected, on paper.** Noting unlisted seats in the directory: another copy would lack the note, and one host's lie would stay for good.
Halting nothing until the config lists them: one host could then block every halt.

**Tests.** The three before the last in `crates/cli/tests/cluster/recovery/halts.rs`, and
`a_halt_of_release_0_1_counts_the_seats_that_the_config_lacks`, in `upgrade/from_0_1.rs`.

**Cost.** A halt that finds only restarted nodes exits 3, where it exited 0. A seat that neither answers nor refuses the connection delays
`draft-halt` and the halt by one `--timeout`, where it took 2 s. Neither stops a recovery.

**Built, and taken out.** Only a node that has the state and links to a majority can know that its list of seats is current. So without one,
the seats counted as unknown, for a halt and for `status`. But the signing key halts only nodes that have no majority, so its halt could never
exit 0, as the recovery page has it do (`the_signing_key_halts_survivors_but_not_a_cell_that_serves` failed). For the roots' order alone the rule fails too, on a lone survivor
(`a_follower_that_was_paused_halts_with_an_old_state_and_is_outreached`).

**Why no fix exists.** The config has seats 1 to 3, and seat 1 is cut off. In one world the nodes of 2 and 3 then die. In another they add
seats 4 to 6, hand over their votes, and are stopped, all from another mesh directory. In both, seat 1 shows three seats and no majority, and
halts, and the other two refuse the connection. Nothing that the tool can reach has heard of the new seats. The first world is the ordinary
loss of a majority, where the runbook needs exit 0. In the second the cell serves.

**The limit.** A halt that exits 0 names the seats that it covers, and says that the cell has stopped only if it has no others. The guided
recovery says so before it halts, and `root sign` before the holders sign a plan. The reader of 0.1's status went with the support for that release.

**Test.** `a_halt_says_that_it_covers_only_the_seats_that_the_nodes_have_heard_of`, in `halts.rs`, where relays answer as one cut-off
survivor and two removed nodes would.

**What the tester of its fix in 0.8 tried.** Only read; the halt uses the same question to the gateways as the plan, which held.
