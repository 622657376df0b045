# A large load filled its own backlog, failed, and kept its room

Status: fixed

Found by: the tester of the drivers.

**How it showed.** On a slow disk a load failed as `unavailable`, and 139 MiB of its pages stayed in the volume.

**Cause.** Four writes could be in flight, of up to 60 MiB each. The same backlog then refused their removal.

**Fix.** Appended blocks that change again stay in memory until the commit, which sends them in writes of 4 MiB. Before any write, a transaction waits for its earlier ones if they would pass 16 MiB with it.

**Cost.** Such a load may hold its pages twice in memory. If other writers have filled the backlog at its rollback, its pages still stay until that database's next write, or the next launch.

**Rejected.** Only counting the bytes in flight. The room was freed, but on a very slow disk the load still timed out behind a checkpoint of pages that it had sent twice.

**Tests.** `a_load_waits_for_a_slow_disk_before_it_has_filled_the_backlog` in `crates/sqlite/tests/sealed/loads.rs`.

**What its tester tried.** Only the rejected first fix. With syncs 0.2 s slower the load worked, and with 1.5 s it failed and freed all its room.
