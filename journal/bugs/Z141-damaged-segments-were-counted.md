# Damaged segments were counted as copies

Status: fixed. [The scrub](../scrub.md) finds rot that changes no file's time
Found by: reading where segments meet a store's restart, and then three real stores

**How it showed.** A volume of 60 MB was idle. In each zone in turn, the store was stopped, six bytes of each segment were overwritten, and the store was started.
`volume copies` said 3 after each. Then reads failed with `corrupt`, for good.

**Cause.** A restarted store takes a segment on its name and length, so that it starts quickly. Its answers to tools took the same on trust, until the weekly hashing.

**Fix.** A store records each segment's inode and change time. After a restart it hashes those that differ, and tells tools meanwhile that it is mending.
Hashing them all would make every restart of a host wait for its whole disk to be read.

**Test.** `a_restart_doubts_exactly_the_segments_that_have_changed_since_they_were_hashed`
