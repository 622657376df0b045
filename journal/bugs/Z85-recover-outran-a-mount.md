# `recover` outran a mount that came just before it

Status: fixed

Found by: a second reading of the fix of [Z4](Z4-a-recovery-node-never-read-a-late-disk.md), on real processes.

**How it showed.** A script mounted the true disk and ran `recover` at once. The command asked the holders to confirm a successor that lacked that disk's writes, or activated it.

**Cause.** The supervisor looks at the data path four times a second, and the command had its answers sooner.

**Fix.** If the plan lacks an intact log of some seat, or rests on damage, the command first waits for the second in which a node learns of a new path.

**Tests.** `so_does_one_that_is_mounted_just_before_the_command`.

**Cost.** Starting and activating such a successor each take a second longer.
