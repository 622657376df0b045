# A volume that had shrunk could not merge on a full disk

Status: fixed

Found by: a review of the roots of the volume's bugs

**How it showed.** A volume of 2.3 GB was cut down to 100 MB, moved to a small disk, and filled that. No deletion made room, even in a new launch.

**Cause.** Its reserve was sized for the segments of 2 MiB that it would make now. It still had some of 32 MiB, and a merge frees a segment only once it has passed all of it.

**Fix.** [The rule](../room.md) keeps room for the largest segment of each run. A volume that is already too full may still begin a merge after its first deletion, and lack room for that. Such a merge is
planned afresh, with the deletions that have come since.

**Tests.** `a_volume_that_has_shrunk_keeps_room_to_merge_its_large_segments` and the test after it, in `crates/program/sdk/tests/volume/room.rs`, and a planted flaw of the model.

**Cost.** Such a volume is full sooner, until a merge has rewritten its large segments.

**What its tester tried.** Large volumes on XFS, Btrfs, a quota and signed space took writes again after every key was deleted. I did not try one that had shrunk from gigabytes.
