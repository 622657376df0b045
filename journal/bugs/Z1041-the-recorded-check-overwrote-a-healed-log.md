# The recorded check overwrote a healed log, and blamed the product

Status: fixed

Found by: a tester of the cells and their disks.

**How it showed.** One run of `lab/recorded/chaos.py` reported that a true disk was refused as `forked`. The product was right.

**Cause.** `hide_files` moves a running program's files aside, and later put them back over whatever was there. A healing may reuse the name of a log that holds nothing acked, and the driver then put that log over the acked one.

**Fix.** It puts back only the names that are absent. It still demands that the disk boots on its latest acked state, so a healing that took the name of a file with acked writes, and lost those, fails the run.

**Test.** Only the driver changed. By hand, 24 of 150 tries had a name in both places. All 24 were refused after the old way of putting back, and all 24 booted after the new.

**Cost.** None.
