# `status` called a restarted minority a majority

Status: fixed

**How it showed.** An independent check restarted two of five voters and cut them off, and had a firewall refuse the tool's
connections to the other three, which served. In 46 answers of 46, `status` said that a majority had restarted if no node
ran where the connection was refused, and named a recovery.

**Cause.** It asked only for two restarted nodes, the least majority of any cell, and took a refused connection for no node.

**Fix.** Either a majority of the number of voters that the cell was defined with has restarted, or a node with state says that most voters have, or too few are left to serve even if every seat that refuses does. Otherwise
it says to start those nodes or check the firewall, and to ask again.

**Test.** `a_restarted_minority_calls_for_no_recovery_though_the_rest_refuse_the_connection`.

**What that left.** If that many spares had restarted, or the cell had since grown, and a firewall refused the tool at the voters, it still named the recovery.

**Second fix.** Nodes with no state cannot know who votes, so no count of them will do. `status` now names a recovery only when it says `CLOSED`: too few seats are left to serve, even if every one that refuses does.
The test is `restarted_nodes_call_for_a_recovery_only_if_the_refusing_seats_could_not_serve`, which replaces one that asserted the old answer.

**That took too much.** It undid part of [F81](F81-status-misses-a-restarted-majority.md), against P187. `status` again says that a majority has restarted if no node runs where the connection is refused, but
names no recovery until it says `CLOSED`. The field `condition` is `majority_restarted` if those seats are too few to be a majority of the defined voters, or a node with state says so. Otherwise a firewall
could give the very same answers, and it stays `no_majority`.
