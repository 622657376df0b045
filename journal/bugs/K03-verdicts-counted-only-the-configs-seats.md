# `recover halt` and `status` counted only the config's seats

Status: fixed where a listed gateway reaches the cell; otherwise a stated limit
Found by: a tester of the operator's tools

**How it showed.** From a directory that lacked two voters, `recover halt` exited 0 while the cell acked writes. From one whose seats had all
been replaced, and whose old nodes ran again, `status` called a healthy cell closed.

**Cause.** Both took the config's seats for all that there are.

**Fix.** `unlisted.rs` gathers the two signs of others: a seat in any node's view, and a node with no state that hears of a leader while no node
with state answers. Such seats count as silent, for a halt and for `status`. `draft-halt` names them.

The other counts of the config's seats only end a wait, or say to stop no node. A plan has its own check, from the logs.

**Tests.** `seats_that_the_config_lacks_count_as_silent` and the test after it, in `crates/cli/tests/cluster/recovery/halts.rs`, and the last two
in `crates/ops/src/status/tests.rs`.

**Cost.** One host that makes up seats turns `CLOSED` into `OUT OF REACH`, and a halt's exit 0 into 3. Neither stops a recovery.

**What no tool can see.** If the removed machines have the old config too, their nodes reach no member, and answer just as after a power cut.
`status` then calls a serving cell closed. No fix is possible from those answers, since it must say so after a real power cut. Nor may their disks decide, which can be old.
It takes a config with none of the cell's seats, and removed nodes that were started again. The test is
`a_cell_is_called_closed_only_on_the_condition_that_the_config_lists_every_seat`, in the same `halts.rs`.

**Built, and taken out.** Two verdicts that claim less, both in `unlisted.rs`.

- `OUT OF REACH` whenever no node that answers has the state. The test's cell was no longer called closed, and the rehearsals passed. But `status`
  then said neither `CLOSED` nor that a majority has restarted after a real power cut, which P80 promises and the checklist starts from. Four of
  its unit tests failed, F81's among them. Nor is it enough: one survivor that was cut off before the seats changed has the state, and gives the
  same false `CLOSED` ([K31](K31-a-halt-took-no-news-for-good-news.md) has the two worlds).
- The same whenever no such node has links to a majority, which covers that survivor. Then no cell that has lost its majority is ever called closed,
  and the rehearsals of the recovery page and of the checklist failed.

**The limit.** `CLOSED` now names the seats that it covers, and says that it holds only if the config lists every seat. One present seat in
the config is enough for the cell to sign an answer. The threat model states the assumption. See [status verdicts](../status-verdicts.md).
Its test is `limit_seats_that_no_node_in_reach_has_heard_of_are_overlooked`.

**Fix in 0.8.** The proof looked only at the nodes. A gateway has the config by which programs reach the cell, so it knows the new seats. `status`, `recover halt` and each new plan
now [ask the gateways](../signs-of-life.md), and that page also says why the holders do not note each seat. The tests are `seats_that_only_a_gateway_knows_of_keep_the_cell_from_being_called_closed`
and `no_halt_succeeds_and_no_plan_is_made_while_a_gateway_reaches_the_cell`.

**What the tester of its fix in 0.8 tried.** A real gateway held up no plan after a power cut, even when its links died without a word, and `status` did not take frozen nodes for serving.
