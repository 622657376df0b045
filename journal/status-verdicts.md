# When `status` may say that a cell is closed

## The problem

People answer "closed" with restarts and a recovery, which close a cell that was not. We polled `status` through the recovery
of 3,000,000 records on real processes. For the six seconds of `recover apply` it said "CLOSED: no majority is in reach", and
that only a recovery opens the cell. Reading and scripted runs found more.

| When | It said | Why | It now says |
|---|---|---|---|
| The mesh directory names the old identity, during `apply` or on a second laptop | Closed | No node of that identity answers. | Opening, or superseded |
| The bootstrap node merges the logs' tips | A majority has restarted | No founder has any state yet. | Opening |
| Founders sync their first snapshot | The disks have stalled | That takes over a second. | Opening |
| The operator is cut off together with a minority | Closed | The nodes that answer hear no majority. | Out of reach, unless the others' machines refuse the connection |
| One node says that a majority has restarted, and the cell has a leader | The alert for a closed cell | It took any one node's word. | Nothing |
| A stall of 30 s hits founders, or a new voter | `/livez` asks for a restart | Their state is "joining" until every voter has the state. | Nothing |

## Options

A new condition on the wire would have been the plainest, but release 0.2's tools could not decode it. "Awaiting activation"
is already true of every one of those founders, so they report that, and only the tool's word for it is new.

A founder cannot tell a bootstrap node that is busy from one that has died, since a busy one drops its links too. So it
says that it is opening in both cases, and the advice is to run `apply` again, which names the cause.
