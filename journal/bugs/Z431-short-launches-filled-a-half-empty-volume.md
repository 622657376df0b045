# Short launches made a half-empty volume full

Status: fixed

Found by: a tester of limits

**How it showed.** Each launch replaced one value and exited. After about 200, every write was refused with `unavailable`, with 200 MB of data in a space of 600 MiB.

**Cause.** No launch lived long enough to finish a merge, and each began again at the first key. Every eighth added a run, and the reserve kept a whole segment for each run, however small.

**Fix.** A close first does the merging that its writes owe. A launch may be killed instead, so its first answer waits for merges if there are over 20 runs, or if that write was refused for lack of room. Each waits for at most a
quarter of the timeout. The reserve counts each run's own largest segment.

**Test.** `launches_that_each_write_once_keep_a_half_empty_volume_writable`, in `crates/program/sdk/tests/volume/room.rs`.

**Cost.** Such a close or first write can take 2.5 s longer.

**What failed.** One step of a merge for each launch. [The rule's page](../room.md#what-failed) says why.

**What its tester tried.** Random runs in which a third of the steps ended the launch never made a half-empty volume full. I did not try hundreds of launches of one write each.
