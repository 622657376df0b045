# A keeper that stalled for a few seconds lost its baton

Status: fixed
Found by: the tester of the nodes' life cycle, and the audit of release 0.5

**How it showed.** A keeper was paused while its node asked for the baton. Afterwards neither had it, and the cell needed the root keys. SIGTERM to the waiting node did the same.

**Cause.** The node asked every 50 ms until the socket was full and closed, or it stopped after a second. The keeper then read the request, and sent the baton to nobody.

**Fix.** [One batch at a time, and a launch gives back a baton that it has not used](../hand-over.md). The keeper also sends a baton before it reports to its host, and a node reads each link to its end before it takes the next.

**Test.** `a_keeper_that_stalls_as_its_node_wants_the_baton_loses_nothing` and `nor_does_it_if_the_nodes_are_restarted_meanwhile`, in `crates/cli/tests/cluster/parking/stalls.rs`, and three in `lab/sim/src/tests/parking/hand_overs.rs`.

**Cost.** One more message and its reply for each batch, during roll calls only. There is one new kind of message.
