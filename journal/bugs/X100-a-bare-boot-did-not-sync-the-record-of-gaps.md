# A bare boot never synced the record of gaps, and a power cut lost a volume that had just been moved

Status: fixed

Found by: the tester of the fixes to boots and verifiers. The fix of A12 caused it, and no release has it.

**How it showed.** After the power cut the record was empty, and every boot was `corrupt`.

**Cause.** The digest had come to need the record, and the boot synced only the program's files.

**Fix.** It syncs and repairs the record with them.

**Test.** `test_a_launch_that_only_reads_writes_the_files_in_doubt_afresh` in `bindings/tests/test_power_cuts.py`.

**Cost.** A bare boot syncs one more file.

**What its tester tried.** Their scripts pass. No variation was run.
