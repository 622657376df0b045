# SIGTERM to a rollout's process group frees its lock beside a hook's command

Status: open

Found by: the tester of the last mends. Release 0.5 has it.

**How it shows.** The hook runs `timeout`, which has a group of its own. After `kill %1`, the next rollout stops a second seat, and a write
fails.

**Cause.** The hook's watcher outlasts SIGINT, SIGQUIT and SIGHUP, but not SIGTERM. No fix was tried, and it has no test.
