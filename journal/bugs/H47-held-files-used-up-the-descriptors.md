# A bare boot's held files used up the descriptors

Status: fixed

Found by: a tester of the fixes to the SDK. It came from the fix of H37, and was never released.

**How it showed.** The limit was 1,024, the program had 560 descriptors open, and the state had 600 files. Beside a busy owner, every boot ended `io`.

**Cause.** The boot held files in half of the limit, whatever was free.

**Fix.** It counts the free descriptors, sets 16 aside, and takes half of the rest. Each time that the loader opens a file, the boot lets go of its
oldest until 16 are free again.

**Test.** `test_held_files_leave_the_descriptors_that_the_program_needs`, in `bindings/tests/test_busy_owner.py`.

That left a loader that opens more than half of the free descriptors by other means than its `Head`. So a boot now holds 8 files, and doubles that only
when its loader fails on a disk that is not stale. That test's last case shows it.

**Cost.** Two system calls for each descriptor that is counted, only after a boot's first round. A state that needs 500 files held takes six more rounds. A loader
that needs nearly every descriptor can still run out, after it has lost to the owner several times.

**Rejected.** Holding no files, which keeps every successor out beside an owner that writes ten times a second (H31). Opening files until that fails, which
leaves the program's other threads with none for a moment.

**The last fix.** Beside an owner of 0.6, a boot first asks by [a notice](../notices.md) that the files be kept, which takes no descriptor. It holds files only if it misses one all the same.
The test is `test_it_boots_though_its_loader_needs_nearly_every_descriptor`.
