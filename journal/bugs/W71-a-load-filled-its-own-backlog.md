# A large load filled its own backlog, failed, and kept its room

Status: fixed

Found by: the tester of the drivers.

**How it showed.** On a slow disk a load failed as `unavailable`, and 139 MiB of its pages stayed in the volume.

**Cause.** Four writes could be in flight, of up to 60 MiB each. The same backlog then refused their removal.

**Fix.** Before it sends ahead or commits, a transaction waits for its earlier writes if they would pass 16 MiB with that one.

**Cost.** Such a load waits for the disk sooner. If other writers have filled the backlog at its rollback, its pages still stay until that database's next write, or the next launch.

**Tests.** `a_load_waits_for_a_slow_disk_before_it_has_filled_the_backlog` in `crates/sqlite/tests/sealed/loads.rs`.
