# A bare boot ends `unavailable` while its files are linked or touched in a tight loop

Status: open

Found by: a tester of bare boots.

**How it shows.** If a file is linked or touched during every load, the boot runs out of attempts. An idle owner goes on. A busy one has been fenced by then, so nobody serves until a launch gets one load in peace. Nothing is lost.

**Cause.** A boot goes round again if a file's change time moves between its sync and the end of the load, since a copy may have written bytes that are not durable. A link moves that time too.

**Rejected, and not built.** Going by the time of modification, which `cp -a` sets back, or by the count of links, which a loop restores and a copy can accompany.
Either could ack on top of bytes that a power cut loses. A second read proves nothing, since it comes from the cache.

**Tests.** `known_issue_a_takeover_ends_though_a_file_is_linked_during_every_load` and `known_issue_a_boot_whose_file_is_linked_during_every_load_fences_nobody_in_vain`, in `crates/sdk/tests/bare/boots.rs`.
