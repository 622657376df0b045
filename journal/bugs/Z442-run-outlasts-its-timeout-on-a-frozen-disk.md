# `run` outlasts its timeout on a frozen disk

Status: open
Found by: a tester of segments

**How it shows.** On a frozen file system, `run --timeout 1` neither ended nor said anything.

**Cause.** `Dir::create_at` makes the directory and syncs its parents before any timeout runs.

**The fix to try.** Do that on a thread which the launch's timeout covers, and say what it waits for.

**Test.** `known_issue_a_launch_on_a_frozen_disk_ends_at_its_timeout`.
