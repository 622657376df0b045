# A bare boot's held files used up the descriptors

Status: partly fixed

Found by: a tester of the fixes to the SDK. It came from the fix of H37, and was never released.

**How it showed.** The limit was 1,024, the program had 560 descriptors open, and the state had 600 files. Beside a busy owner, every boot ended `io`.

**Cause.** The boot held files in half of the limit, whatever was free.

**Fix.** It counts the free descriptors, sets 16 aside, and takes half of the rest. Each time that the loader opens a file, the boot lets go of its
oldest until 16 are free again.

**Test.** `test_held_files_leave_the_descriptors_that_the_program_needs`, in `bindings/tests/test_busy_owner.py`.

**Cost.** Two system calls for each descriptor that is counted, only after a boot's first round. A program with many descriptors open holds fewer files, so
it meets what is open of H37 sooner.

**Still open.** A loader that opens more than half of the free descriptors by other means than its `Head` can run out. That test's last case is expected to fail.

**Rejected.** Holding no files, which keeps every successor out beside an owner that writes ten times a second (H31). Opening files until that fails, which
leaves the program's other threads with none for a moment.
