# Stores kept a retired volume for good once its cell was gone

Status: fixed
Found by: a tester of the stores' tools

**How it showed.** An idle volume was retired, and its cell was given up before the stores' next reading. They kept its files and room through restarts
and a new disk, `/readyz` failed, and a volume that was signed for that room never booted.

**Cause.** A drain moves no tombstone, so no remaining cell knew the volume.

**Fix.** An export now has the rows that a retired cell signed at its end. The host checks their signatures, and tells its store which of its volumes they call destroyed. The store
believes that only once every cell that the host lists has answered that it lacks the volume, since a recovery can leave one volume in two cells.

Having `cell give-up` wait for the stores would not have helped one that is down. An unsigned list would have let whoever writes exports erase every copy of any volume.

**Tests.** `stores_delete_a_retired_volume_whose_cell_has_been_given_up` and `a_given_up_cells_tombstone_counts_only_once_every_listed_cell_lacks_the_volume`.

**Cost.** An export grows by each retired cell's rows, which name no volume, and a store's host checks them every 30 s. A cell that was lost has signed no rows, so its volumes keep their room.

**What its tester tried.** Its first script still fails, since `rsync -r` leaves the given-up cell's charter on every host (Z821). With that file removed, the stores deleted the retired volume and kept both live ones that had moved out of the cell.
