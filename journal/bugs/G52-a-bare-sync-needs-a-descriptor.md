# A bare instance ends if it has no spare descriptor during a sync

Status: open
Found by: a tester of the last fixes

**How it shows.** At its limit on open files, `sync` fails with a fatal `io`. Nothing is lost.

**Cause.** Since the fix of G31, each sync opens the closed files that are in use, and any error counts as a failed sync. That fix
stays, because G31 lost a volume.

**Test.** `test_a_bare_append_needs_no_spare_descriptor` in `bindings/tests/test_interruptions.py` is expected to fail.

**The fix to try.** Keep one descriptor in reserve, or fail only that draft. Nothing has been tried yet.
