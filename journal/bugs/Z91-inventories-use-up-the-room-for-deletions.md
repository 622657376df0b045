# Inventories use up the room for deletions sooner

Status: open
Found by: a test of format 4 on a full disk

**How it showed.** A volume filled a tmpfs of 12 MiB. Then each launch deleted one key of a few bytes, and was killed. Release 0.6 acked 248 such launches,
and format 4 acks 174. After that, in both, the volume boots, but even the deletion of a large value fails with `io` until the disk is larger.

**Cause.** No checkpoint fits, so each launch adds a log, whose inventory lists all those before it. From about the 90th a log takes two blocks, so
the room that is kept for deletions ends before the limit of 256 files does.

**A fix.** Keep about 2 MiB for deletions where the disk allows, or let an inventory stand on the one before it. The second changes the format.
