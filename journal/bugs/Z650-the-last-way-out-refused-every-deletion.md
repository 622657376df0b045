# The room that is kept for a last deletion refused every deletion

Status: fixed in part; see [Z661](Z661-the-first-deletion-is-still-refused.md)
Found by: the second tester of the rule for room

**How it showed.** A volume had nine keys of 100 KB and no reserve, and another file left 24 KiB free. Each deletion was `too_large`, and `kv` cannot delete several keys at once. The fix of Z623 brought this.

**Cause.** That room was kept against every deletion, however much it freed.

**Fix.** A deletion is also taken if its log takes no larger a share of the room that is left than it frees of the table.

**Test.** `deletions_that_each_free_much_need_no_room_for_a_last_one`

**Cost.** None.

**What its tester tried.** Its script passes with `kv`, also on a volume of 0.7 with 100 KiB free. A mount with 24 KiB free, and `kv` on a volume of 0.7 with 20 or 40 KiB free, still cannot delete everything, and each failed launch uses 4 KiB more (Z661).
