# A disk that failed only reads got no spare

Status: fixed
Found by: a tester of the stores and their tools, on real processes

**How it showed.** A home's disk took writes and failed every read. No spare had stood in after 125 s.

**Cause.** The store's probe only wrote, so the disk passed for well.

**Fix.** The probe drops its block from the cache and reads it back. In the same run a spare stands in after 72 s, which includes the wait for the minute's look.

**Test.** `a_probe_reads_its_block_back`, and `a_spare_stands_in_for_a_home_whose_disk_is_dead` for what follows a failed probe.

**Cost.** One read of 4 KiB for each probe.

**What its tester tried.** A home whose disk failed only reads stopped counting at once, a spare stood in within 3 s of the count, and the home counted again once it was well.
