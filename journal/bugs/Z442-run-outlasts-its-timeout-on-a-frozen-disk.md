# `run` outlasts its timeout on a frozen disk

Status: fixed
Found by: a tester of segments

**How it shows.** On a frozen file system, `run --timeout 1` neither ended nor said anything.

**Cause.** `Dir::create_at` makes the directory and syncs its parents before any timeout runs.

**Fix.** Another process does that, and `run` waits for it until its timeout. A thread would not do, since a process cannot exit while one of its threads waits for a frozen file system.

**Test.** `a_launch_on_a_frozen_disk_ends_at_its_timeout`.

**Cost.** Each launch with one copy starts one more short process.
