# A mount has no bound on its connections or open listings

Status: open
Found by: testers of the mount and of outside assumptions

**How it shows.** Under a limit of 2,048 open files, 1,100 idle clients ended a launch with `io`. Since the fix of Z438 the launch runs on, and its writes stall. Twenty open listings of 300,000 files took 846 MiB.

**Cause.** `accept_for_ever` has no limit, and each tunnel takes two descriptors of the process that keeps the volume. `FuseServer::listing` copies
the whole directory for each handle.

**The fix to try.** Admit only as many connections as leave the volume its descriptors. List a page at a time.

**Tests.** None yet. Both need a real mount.
