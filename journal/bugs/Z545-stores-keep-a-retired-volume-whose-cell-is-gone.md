# Stores keep a retired volume for good once its cell is gone

Status: open
Found by: a tester of the stores' tools

**How it shows.** An idle volume was retired, and its cell was given up before the stores' next reading. They kept its files and room through restarts
and a new disk, `/readyz` failed, and a volume that was signed for that room never booted.

**Cause.** A drain moves no tombstone, so no remaining cell knows the volume. `cell give-up` passes over destroyed volumes, and asks no store.

**The fix to try.** Hand tombstones to a remaining cell, or export the cell's signed rows. At the least, have `cell give-up` exit 3 while a store
lists such a volume.

**Test.** `known_issue_stores_delete_a_retired_volume_whose_cell_has_been_given_up`.
