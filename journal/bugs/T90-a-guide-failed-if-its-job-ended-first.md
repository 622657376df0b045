# A guide that had passed could fail as it cleaned up

Status: fixed
Found by: reading `scripts/run-guide`. It never showed by itself.

**Cause.** The script lists the guide's jobs, and then signals them. If one ended in between, `kill` failed, and `set -e` made that the guide's result.

**Fix.** The result of that `kill` is ignored. With a `kill` on the path that first sleeps for a second, the guide `sleep 0.5 &` failed before, and passes now.
