# A successor never booted beside a busy owner

Status: fixed

Found by: a tester of the clients. On the bare API, the first fix of A01 made it common.

**How it showed.** The manual's diary had 200 more files, and wrote ten times a second. Every successor in its directory ended
`unavailable`. So did half of those of a key-value volume of 100 MB in memory, whose owner wrote as fast as it could. Nothing was lost.

**Cause.** The owner removed a file between the boot's listing and its read. That looked `corrupt`, and a boot fences an owner
only after two sound looks.

**Fix.** A boot holds the files open from its second round on, with one `HeldFiles` for both APIs (H37). For the key-value store, `Directory`
holds up to 32 from each listing until the sync, and a disk that is past the head gets no pause. For a boot whose replies are slow, see J23.

**Tests.** `a_takeover_ends_though_the_owner_replaces_the_heads_file_before_every_load` and
`a_copy_that_keeps_up_but_lacks_a_file_that_the_loader_needs_fences_nobody`, in
`crates/sdk/tests/bare/boots.rs`.

`a_claimant_wins_though_the_owner_removes_a_file_under_every_load`, in `crates/sdk/tests/volume/takeovers.rs`, reads through the real `Directory`.

**Cost.** A removed checkpoint keeps its room until the load ends. A custom `Disk` that holds nothing loses as before.

**What failed.** Counting a look that failed on a file on a whole way to the head, which its listing had and the next listing lacks. A boot on damaged files
then fenced the owner before it was refused, on the bare API (H37) and in the key-value store (H45).

**Rejected.** Counting any look during which a file went, which lets a copy without checkpoints fence its owner.
