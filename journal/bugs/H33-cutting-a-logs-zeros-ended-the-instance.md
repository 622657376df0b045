# Cutting the unused zeros off a bare log ended the instance

Status: fixed

Found by: a tester of the clients. It is in release 0.3.

**How it showed.** A program cut the rest of its preallocated log off as it began the next, which `include` allows. The sync failed
with `io`. Nothing was lost.

**Cause.** A file had to keep the whole length of its first sync.

**Fix.** A file that its maker still has open, in this instance or an older one, must keep only its data. Any other keeps its length.

**Test.** `a_program_may_cut_the_zeros_off_its_log_but_nobody_may_off_a_file_that_it_has_closed` in `crates/sdk/tests/bare/writes.rs`.

**Cost.** One or two `flock` calls for each file that is written or first opened. If something else cuts only zeros off such a
file, no sync notices.
