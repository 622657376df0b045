# Practising a rollout ran the real `ssh`

Status: fixed
Found by: following the runbooks in the set-up's rehearsal, in a network namespace with only loopback.

**Cause.** `deploy/rehearsal.sh` replaces `ssh` with a shell function, but a hook of `rollout` has a shell of its own. On a workstation that reaches a real `node-1`,
the practice would have stopped that node, and replaced its binaries. The runbook's test did not show it, since it exports every function itself.

**Fix.** The stand-in is exported, and refuses to work in a shell that lacks the rest of the rehearsal.
