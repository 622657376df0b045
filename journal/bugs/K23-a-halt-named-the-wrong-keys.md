# A halted node's log named the wrong keys

Status: fixed

Found by: the sixth check of the promises

**How it showed.** A signing key halted a node, which logged that the root keys had. So did its supervisor.

**Cause.** The words were older than halts by a signing key.

**Fix.** Both say that an order halted it.
So do a halted node's status and the comment in its unit. Only the words changed, and no test reads them.

**Cost.** None.
