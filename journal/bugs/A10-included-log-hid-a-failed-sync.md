# An included log hid a failed sync

Status: fixed

Found by: the review of release 0.3, by reading.

**How it showed.** A bare program synced its own log, got an error, and tried again. The draft that included the log was
acked, and once the cache was gone the volume was `corrupt`.

**Cause.** Linux reports a failed write once to each open file. `include` duplicated the program's descriptor, which
shares that report.

**Fix.** The SDK keeps the descriptor that it opened at the file's creation, and syncs that one. It keeps it for as
long as the program keeps its own, which an `flock` on the program's shows, and refuses to include any other file.

**Tests.** The program `bare_log.c` joins every test of `bindings/tests/test_power_cuts.py`, whose disk now reports an error
once to each open file. With the library of 0.3, `test_no_failed_sync_loses_an_acked_write_to_an_eviction[bare_log]` fails.
`only_a_file_whose_every_failed_write_would_be_heard_of_can_be_included` counts the descriptors.

**Cost.** One more descriptor for each created file that the program holds open, and two `flock` calls for it at each
write. A program that unlocks its log can no longer include it.

**What failed.** Keeping the last 128 descriptors. It refused a log that had been idle for 128 files, and it ran a program
with large drafts out of descriptors, which the script of the bug of 100,000 files showed.

**Rejected.** Opening the file again at `include`: the error may have been taken before. A descriptor for every file: a
state may have 100,000.
