# An empty record starts a reader's merges, which stop its reads

Status: open
Found by: a tester of the fix for [Z812](Z812-an-empty-record-stops-reads.md)

**How it shows.** A volume was loaded with 60 MB and closed at once. Its next launch only read, and two zones of a group of six lost power. Every read then
failed with `unavailable`, in five runs of five. Nothing was lost. Release 0.7 read on, and so did a volume with no merges left over.

**Cause.** A sign of life goes through `Log::push`, which takes it for the launch's first write, and so allows merges. A step that only moves segments needs no
store, and then wants a record for its inventory. That record is no sign of life, so each read waits for it. By the code, a recovery that loses such a record
also stops the volume, as in [Z813](Z813-empty-records-cost-an-idle-volume-its-data.md).

**Why it stays.** It was found too late for a tester to try a fix that is not plainly safe. Two were read through, and neither has been built:

- **Do not count a sign of life as a write.** Leaving out `note_write` is small, but not enough. The same call can take a snapshot, an open log makes a due
  spill owed, and either allows merges too. The rules for room would also meet a launch that has a log and has not written.
- **Let no read wait for a record that changes no key.** That covers the whole kind. But it changes what each read and close waits for, with one copy too, so
  it needs the model and the simulator.

**Test.** `known_issue_an_idle_owner_with_merges_left_over_reads_while_two_zones_are_away`, in the simulator. There the second zone goes during the record
that ends a merge, so it needs no step that only moves segments.
