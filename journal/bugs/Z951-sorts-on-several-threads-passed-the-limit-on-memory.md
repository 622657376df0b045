# `VACUUM` beside a sort passed 512 MiB

Status: fixed
Found by: release 0.7's own list of known issues

**How it showed.** A Python program with a database of 1 GB took 666 MiB.

**Cause.** Only about 300 MiB were in use at any time. The C library keeps a heap for each thread, and each stayed as large as it had ever been.

**Fix.** The heaps' free pages are given back after each 32 MiB of temporary data. `VACUUM` beside a sort of 1 GB then took 308 MiB, in one run of a release build. [The journal](../sql-that-waits.md#memory) has the steps.

**Test.** `sorts_on_several_threads_leave_no_heap_at_its_peak`.

**Cost.** Those pages are faulted in again. The sorts took no longer, within the noise of a crowded machine.

**What its tester tried.** `VACUUM` of 400 MB beside a sort took 337 MiB, though the sort was `unavailable` on a disk of 1,800 MiB. Four sorts of 160 MB at once took 512 to 544 MiB, against 640 on release 0.7 (Z1084).
