# A merge revived a retired volume's copies

Status: fixed
Found by: a tester of the operator's tools

**How it showed.** After two directories were merged, a retired volume had its room again. Once its cell was gone, it stayed outdated for ever, and its group could not
change.

**Cause.** A register notes a retirement only by dropping the copies, and a merge kept whichever side had some. `stores outdated` read no head of a volume that had not
been signed again.

**Fix.** The survey reads every head. A trusted merge asks the cells about each volume with copies on one side only, and drops those of the destroyed. That needs no new
mark in the register. If the cell is down, the room stays taken until a later merge with a copy that has the retirement.

**Test.** `a_merge_does_not_give_a_retired_volume_its_room_back`

**What its tester tried.** A retirement in the other directory was taken by the merge, and the volume left the outdated list. A merge back did not revive it.
