# A needed bare file kept the mark of a retired one

Status: fixed

Found by: a tester of the clients. It came from the first fix of F07, and was never released.

**How it showed.** An advance that retired a file never landed. The next launch did not check that file, so after its deletion
a write was acked, and no disk booted.

**Cause.** The mark was a fixed time of change, which did not say which state had retired the file.

**Fix.** The mark has that state's counter, and counts only if that is at most the head, and in no gap. It was an extended
attribute at first, and is now a list for each state (F07).

**Test.** `a_file_is_still_checked_if_the_state_that_retired_it_never_landed` in `crates/sdk/tests/bare/writes.rs`.

**Cost.** See F07.

**Rejected.** The counter in the time of change: after a recovery it has too many bits, and a coarse clock would round it down
to a state that was acked.

**Seen to fail.** With every list believed, whether or not its state was acked.
