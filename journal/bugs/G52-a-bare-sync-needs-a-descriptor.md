# A bare instance ended if it had no spare descriptor during a sync

Status: fixed

Found by: a tester of the last fixes. It came from the fix of G31, and was never released.

**How it showed.** At its limit on open files, `sync` failed with a fatal `io`. Nothing was lost.

**Cause.** Each sync opens the closed files that are in use, and any error counted as a failed sync.

**Fix.** A file that cannot be opened for lack of a descriptor passes if its time of modification is what it was when its end was
last compared. If the time differs, the sync fails as before.

**Test.** `test_a_bare_append_needs_no_spare_descriptor` in `bindings/tests/test_interruptions.py`, with and without a backup
that overwrites the closed file.

**Cost.** One more look-up for each file in each sync. Before Linux 6.13, an overwrite within one tick of the clock after the
program's own last write leaves the same time, so only a sync that has a descriptor notices it.

**Rejected.** A descriptor in reserve: another thread can take it once it is closed, and it is no use if the limit has been
lowered. Keeping the files open, since a state may have 100,000. Leaving out the check, which is G31 again.
