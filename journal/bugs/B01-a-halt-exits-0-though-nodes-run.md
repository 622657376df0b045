# `recover halt` exited 0 though the nodes ran on

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** With their data directories gone, all nodes refused a halt. The command exited 0, and both it and
`recover` said to kill the nodes, whose memory was the only copy. With a root order it exited 0 when it reached no node,
or when most refused, and the cell went on acking.

**Cause.** Only a root order that every answer refused was an error, and one message served a refusal and a silence.

**Fix.** Both kinds of halt share one verdict. It is exit 0 only if some seat answered, no node with state still runs, and
the silent seats cannot be a majority. A refusal by most seats is exit 1, and anything else is 3, so one host cannot make it
final. A refused connection counts as a dead node, unless some node says that it still has links to a majority. If most
seats say that, no signing key's halt is sent, and `recover` stops before it asks. No message says to stop a node that
refused, and the advice to start recovery nodes first says to bring back a majority that is only out of reach.

**Tests.** `crates/cli/tests/cluster/recovery/halts.rs`.

**Cost.** One round of statuses before a halt. When most machines are off, the halt of a survivor exits 3, since the tool
cannot tell them from a majority that it is cut off from.
