# A copy of a log of 0.6 resumes

Status: open. It ends for each member once a later release has written its log at level 7.
Found by: a second reader of [one home for each member](../one-home.md)

**How it showed.** Two nodes of 0.6 parked, one's directory was copied, and the new release was started on the copy. It acked a deletion, which a plain recovery from the old directory lost, as in [Z1](Z1-parked-nodes-resumed-on-copies.md).

**Cause.** Release 0.6 stored nothing that tells its directory from a copy.

**Why it is not fixed.** Refusing every such log would close each cell that is upgraded while a majority is parked. The upgrade steps say to copy no parked node's disk until every node has restarted.
