# An old bare instance that took back an append ended its successor

Status: partly fixed (open where the old instance holds no locks, with no test)

Found by: a tester of recoveries.

**How it showed.** A program appended to a log, was paused, and then cut the append off, which no advance had covered. A successor had booted in
between. Its next sync ended `io`. Nothing was lost. Writing over the append did the same, and so did either during a boot beside a marker.

**Cause.** The successor took all of the log's data for part of its state, both in the check before each ack and in the fingerprint.

**Fix.** Before each advance an instance says how much of each log is covered, by `fcntl` locks far past the log's end (`crates/sdk/src/os/covered.rs`).
A successor holds the log to that much, so the loss of one covered byte at its end still stops it. The end at the advance before is given
too, since the last advance may be the one that lost to the claim.

**Test.** `a_predecessor_may_take_back_what_the_head_lacks_but_none_of_what_it_has`, in `crates/sdk/tests/bare/repairs.rs`.

**Cost.** Three `fcntl` calls for each written file at each advance. This was not timed. No stored format changes. A program cannot take a `lockf`
lock on the whole of a file that it has advanced to and keeps open.

**Limits.** With no locks, a successor takes all the data as before: if the old instance is of release 0.3, has let go of its `Owner`, has retired
the log, or took a `lockf` lock first. Bytes that were appended without `include` are not checked, as their own instance never checked them either.

**Rejected.** Not checking a log whose maker still runs, which acks a write after a backup has been copied over it. An extended attribute, which a
confined program cannot set. A file of lengths, which needs room just when the disk is full. Replacing the log by a copy, which may be of a terabyte.
