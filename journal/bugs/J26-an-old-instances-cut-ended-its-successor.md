# An old bare instance that takes back an append ends its successor

Status: fixed, beside a predecessor of 0.6

Found by: a tester of recoveries.

**How it shows.** A program appends to a log, is paused, and then cuts the append off, which no advance has covered. A successor has booted in
between. Its next sync ends `io`. Nothing is lost, and the next boot succeeds. Writing over the append does the same, and so does either during a boot
beside a marker.

**Cause.** The successor takes all of the log's data for part of its state, both in the check before each ack and in the fingerprint. Only the program
knows how much of it the head covers.

**Fix.** Before each advance, an instance posts [a notice](../notices.md) of where the data of each open log ends, whether or not the draft included it. The notice names that very state. A successor
holds a log to the end that was posted for its head, or to all of its data if there is none. The locks are on the directory, so none is in the program's way.

**Test.** `a_predecessor_may_take_back_what_the_head_lacks`, in `crates/sdk/tests/bare/repairs.rs`. The tests of J29 and J30 still pass.

**Cost.** Six `fcntl` calls for each open log and advance. With over 256 notices in flight, a state gets none.

**What failed.** Before each advance, an instance told any successor how much of each log was covered, by the lengths of three `fcntl` read locks far
past the log's end. The successor held the log only to that much. That passed the test, and caused two worse bugs, so it was taken out whole:

- The successor acked a state that no boot accepts ([J29](J29-a-successor-acked-on-a-cut-log.md)).
- A program that took `lockf` on its log hung for ever ([J30](J30-a-lockf-on-a-log-hung.md)).

**Rejected.** Releasing the locks of a log that has grown without `include`, which is a further guard and leaves the hang. Not checking a log whose
maker still runs, which acks a write after a backup has been copied over it. An extended attribute, which a confined program cannot set. A file of
lengths, which needs room just when the disk is full. Replacing the log by a copy, which may be of a terabyte.

**What is left.** Its tester found [X306](X306-a-taken-back-append-with-no-notice.md).
