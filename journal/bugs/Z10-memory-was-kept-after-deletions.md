# An enclave kept the memory of deleted values

Status: fixed

Found by: a tester of release 0.6.

**How it showed.** A volume that never held over 96 MiB took 281 MiB, after it had been filled three times with ever larger values.

**Cause.** The allocator kept the holes that deleted values left, and the larger values did not fit them.

**Fix.** When a checkpoint ends after the table has shrunk by a fifth and by 8 MiB, the disk's thread calls `malloc_trim`. Calling it after every checkpoint would stall the allocations of a process with a large heap.

**Tests.** By hand, the same three fillings took 102, 118 and 127 MiB. Straight after the last deletions, with 26 MiB left, the enclave still had 132 MiB.
