# An empty record starts a reader's merges, which stop its reads

Status: fixed, and never released
Found by: a tester of the fix for [Z812](Z812-an-empty-record-stops-reads.md)

**How it shows.** A volume was loaded with 60 MB and closed at once. Its next launch only read, and two zones of a group of six lost power. Every read then
failed with `unavailable`, in five runs of five. Nothing was lost. Release 0.7 read on, and so did a volume with no merges left over.

**Cause.** A sign of life goes through `Log::push`, which takes it for the launch's first write, and so allows merges. A step that only moves segments needs no
store, and then wants a record for its inventory. That record is no sign of life, so each read waits for it. By the code, a recovery that loses such a record
also stops the volume, as in [Z813](Z813-empty-records-cost-an-idle-volume-its-data.md).

**Fix.** A sign of life is now [a pulse](../pulses.md), which never enters the log.

**Test.** `an_idle_owner_with_merges_left_over_reads_while_two_zones_are_away`, in the simulator. It was the expected failure.

**Cost.** None beyond that of pulses.

**What its tester tried.** Its script passed. But an unanswered pulse makes reads wait for the cell's disks (Z1021), and a close wait for the cell (Z1022).
