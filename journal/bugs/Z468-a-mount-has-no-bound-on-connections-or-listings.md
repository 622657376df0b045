# A mount has no bound on its connections or open listings

Status: fixed
Found by: testers of the mount and of outside assumptions

**How it shows.** Under a limit of 2,048 open files, 1,100 idle clients ended a launch with `io`. Since the fix of Z438 the launch runs on, and its writes stall. Twenty open listings of 300,000 files took 846 MiB.

**Cause.** `accept_for_ever` has no limit, and each tunnel takes two descriptors of the process that keeps the volume. `FuseServer::listing` copies
the whole directory for each handle.

**Fix for connections.** A gate's connections take at most five eighths of the descriptors, and the segments' quarter is among the rest. A tenth of that share is for callers that have shown no key yet,
and each of those gives way after 2 s if another waits. A client beyond the bound gets the status 503. A proxy has a bound too, since it needs descriptors to find the next launch, and it raises its soft limit.
The gate also notices when a reader of the output has left, which would else keep its place.

**Fix for listings.** A `Listing` holds one page of 512 names, and the last name of each earlier page. An offset is a page's number and a name's hash, and each page is ordered by hash.
The file server's peak in the tester's script fell from 846 to 85 MiB. Since [Z1051](Z1051-a-listing-never-ends.md), all pages are fixed when the listing begins.

**Rejected.** An offset that counts names, since `seekdir` would then skip names after a removal. One copy for all handles, since a directory that changes needs one for each.

**Tests.** `a_gate_turns_away_the_connections_that_would_take_the_volumes_descriptors`, `callers_that_say_nothing_give_way_to_a_client`, and those in `crates/program/files/src/listing/tests.rs`.

**Cost.** Under a limit of 2,048 files a gate takes 576 clients. A proxy of 0.7 gives the wrong reason for a 503. Names no longer come nearly sorted, and a listing of several pages can show names that were added meanwhile.

**What its tester tried.** A fuzzer listed directories of 0 to 5,000 names under removals, renames and `seekdir`, and no untouched name was missed or repeated, nor with three real hash collisions, `cp -r`, `rm -r` or `find -delete`; under a limit of 1,024 files a gate served 288 of 600 clients, reset the rest and gave the places back. The tester found that a `seekdir` can deadlock the mount (Z1052), and that a listing never ends if files are renamed to later names meanwhile (Z1051).
