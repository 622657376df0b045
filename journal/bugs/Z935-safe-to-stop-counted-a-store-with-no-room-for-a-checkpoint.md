# `safe-to-stop` counted a store with no room for a checkpoint

Status: fixed
Found by: a tester of the stores and their tools, on real processes

**How it showed.** A store had 24 MiB free beside a volume of 20 MB. `safe-to-stop --wait` passed, and writes stopped 4 MB after the stop.

**Cause.** A disk was full only below 8 MiB, whatever its volumes needed.

**Fix.** A store counts only if its disk also has room for the next rewrite of the counted volume and of all that have owners. Each needs twice its files, since
its log grows to the size of its data before the checkpoint is written beside both. A large one needs 128 MiB and a quarter, and none more than its unused space.
The metrics and the alert follow the same rule. It calls no spare, since such a store still takes writes.

**Weighed.** Asking for all unused space would fail every disk whose capacity is overstated, however empty. Remembering a failed write for a minute misses a store that
has not failed yet, and keeps a repaired one from counting.

**Test.** `a_store_with_no_room_for_the_next_checkpoint_is_not_counted`, and those in `fitness/headroom.rs`.

**Cost.** A disk with less room than its `capacity` says can be uncounted though its volumes would not have rewritten at once. No count can foresee that a volume will grow.

**What its tester tried.** Its script passes, but several small volumes still stop after `safe-to-stop`, since each log grows to 8 MiB (Z1072).
