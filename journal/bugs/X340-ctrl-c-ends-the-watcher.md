# Ctrl-C at `rollout` frees its lock beside a hook's background command

Status: open
Found by: the tester of the fix of X314

**How it shows.** A script's background command ignores SIGINT, and goes on beside the next rollout. A write failed.

**Cause.** The signal goes to the whole group, and ends the watcher.

**Left to try.** Give the watcher a handler that does nothing for SIGINT, SIGQUIT and SIGHUP. It has no test yet.
