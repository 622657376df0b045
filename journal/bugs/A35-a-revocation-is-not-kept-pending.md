# A revocation that was submitted or interrupted was not kept pending

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** With the cell closed, `order submit` of a revocation exited 3, or `order revoke-machine` was stopped
with Ctrl-C. The next recovery had neither, and both machines read the volume.

**Cause.** The pending file was written only after an error had returned, and `submit` never wrote it.

**Fix.** Every path runs inside `pending::around`, which syncs the floor's file before any node is asked. Only a signed
refusal, or a check that stops the order before it is sent, removes the file, and only if this command made it and no
other has written it since. Each command replaces the file, so its inode tells.

**Tests.** `a_floor_is_pending_before_its_command_has_heard_from_any_node` kills each command at its first request, and
`a_refusal_takes_back_only_what_its_own_command_left_pending` covers the removal. Both are in
`crates/cli/tests/cluster/middleman/verdicts.rs`.

**Cost.** A few more syncs for each floor. A floor that would have been refused stays pending if its command is killed.

**What failed.** Locking the cell's directory: `recover apply` holds that lock while it waits, so a revocation would have
waited behind it, unwritten. The lock is on `floors/`.
