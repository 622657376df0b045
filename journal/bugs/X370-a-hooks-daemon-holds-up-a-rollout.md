# After Ctrl-C, a daemon that the hook started holds up the next rollout

Status: a cost of X340's fix, which stays

Found by: the tester of the last mends

**How it shows.** The next `rollout` exits 3, and says how to find and end the process that has its lock.

**Cause.** The hook's watcher outlives the signal, and waits for every orphan, even one in a session of its own. It cannot tell a daemon
from a command that is still stopping a node.
