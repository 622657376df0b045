# A pulse makes reads wait for the cell's disks

Status: fixed, and never released
Found by: a tester of [pulses](../pulses.md)

**How it shows.** Two spares are stopped, and two of three nodes' disks stall. Every read of an idle owner ends `unavailable`. Release 0.7 answers them.

**Cause.** While a pulse had no answer, it took the place of each reading of the head, and an advance needs a majority's sync.

**Fix.** A pulse goes beside the channel, and a read asks for the head as it always did.

**Test.** `no_read_waits_for_a_pulse`, in the simulator.

**Cost.** A pulse that is lost is repeated only after 750 ms, with one reading of the head.

**What its tester tried.** Its script passed, and 90,000 reads beside pulses were all answered while the cell's disks stalled for up to 25 s. Random writes, reads and relaunches beside pulses, on stores of 0.7, gave no stale read and used no counter twice.
