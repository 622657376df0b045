# After a failed hook, a pipe from `rollout` stays open

Status: open
Found by: the tester of the fix of X314, which caused it

**How it shows.** A hook starts a helper with `nohup`, and exits 1. `rollout 2>&1 | tee log` does not end.

**Cause.** The watcher that stays keeps its standard error.

**Left to try.** Point that at `/dev/null` once the hook has ended. The fix of X314 stays, since that bug failed writes. It has no test yet.
