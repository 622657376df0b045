# A quota ended a program that rebuilt another SQLite's index

Status: fixed
Found by: release 0.7's own list of known issues

**How it showed.** Under a Btrfs quota with 1 MiB left, the first query of a database with another SQLite's index ended the instance with `io`.

**Cause.** A rebuild asks for the room first. But a directory looks for a quota only once it has a reserve, and a small volume asked for one only after its first write. So a volume from an earlier release,
or of under 1 MiB, went by what `df` shows.

**Fix.** A rebuild has the volume ask for its reserve before it asks for the room. The index is then set aside, as on a full disk.

**Test.** `a_quota_ends_no_instance_that_would_rebuild_an_index`. Its disk used to hide its quota for good, and now hides it as a directory does. The fix was also tried on Btrfs, with volumes of 0.4 and 8 MB.

**Cost.** A launch that would rebuild an index holds 2 MiB from then on, even if it writes nothing.

**What its tester tried.** Under Btrfs quotas with 0.25 to 25 MiB left, no launch ended and every query was right. The index was set aside, or rebuilt where there was room.
