# After `btrfs device add` under a running node, a panic no longer resumed

Status: fixed
Found by: a tester of the fix of Z1042, which brought it

**How it showed.** Each voter's Btrfs got a new device, and most voters later aborted. Each took its own directory for a copy, and the cell stayed parked. Nothing was lost.

**Cause.** The `.home` file names the devices, and was written again only at a checkpoint or a stop by signal.

**Fix.** The periodic check of the log's files claims the home too. It writes only if the text differs. A panic before that next check still needs an adoption.

**Test.** Only the tester's script shows it.

**Cost.** One reading of that small file at each check.

**What its tester tried.** Its script passed, also with a device removed. A node that is short of descriptors was not tried, since the machine refused to change a running node's limit.
