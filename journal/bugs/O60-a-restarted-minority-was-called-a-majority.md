# `status` called a restarted minority a majority

Status: fixed

**How it showed.** An independent check restarted two of five voters and cut them off, and had a firewall refuse the tool's
connections to the other three, which served. In 46 answers of 46, `status` said that a majority had restarted if no node
ran where the connection was refused, and named a recovery.

**Cause.** It asked only for two restarted nodes, the least majority of any cell, and took a refused connection for no node.

**Fix.** Either a majority of the number of voters that the cell was defined with has restarted, or a node with state says that most voters have, or too few are left to serve even if every seat that refuses does. Otherwise
it says to start those nodes or check the firewall, and to ask again.

**Test.** `a_restarted_minority_calls_for_no_recovery_though_the_rest_refuse_the_connection`.

**What is left.** If that many spares have restarted, or the cell has since grown, and a firewall refuses the tool at the voters, it still names the
recovery, on the condition that no node runs there.
