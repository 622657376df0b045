# A key-value volume on a slow but steady disk never booted

Status: fixed

Found by: a tester of the core. Release 0.3 has it too.

**How it showed.** A disk gave 1 MiB every 300 ms, and never stalled. Each boot of a volume of 60 MB ended `unavailable` after 15 s, though the time in which a boot reads its disk is said not to count.

**Cause.** A boot excused only the tick of 100 ms in which the disk answered. The other ticks of each read added up, over the whole load.

**Fix.** Each answer of the disk excuses the whole wait for it. A disk that gives no answer for the timeout still ends the boot. That holds for the sync of a fresh copy too, which is one operation.

**Test.** `a_disk_that_takes_several_ticks_for_each_answer_does_not_time_a_boot_out`, in `crates/sdk/tests/volume/crashes.rs`, fails without the fix.

**Cost.** A boot on a disk that only trickles takes as long as the disk does, where it failed. Its attempts beside a busy owner are bounded as before.
