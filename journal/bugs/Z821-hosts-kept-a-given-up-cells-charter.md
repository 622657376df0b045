# Stores kept a retired volume if their hosts had known its cell

Status: fixed
Found by: a tester of the fix of Z545

**How it showed.** An operator retired a volume, gave up its cell, and copied the new export to the hosts with `rsync -r`. The stores kept the volume, and a new one never got its room.

**Cause.** A host believed a cell's tombstones only if it had no charter of that cell. Copying an export deletes nothing, so it always had one. The first test's hosts shared the operator's directory.

**Fix.** A host believes any tombstones that a cell has signed at its end. That costs nothing.

**Test.** `stores_delete_a_retired_volume_whose_cell_has_been_given_up` now leaves the charter in place, and fails without the fix.

**What its tester tried.** After a cell was retired and given up, with its charter left on the hosts, the stores deleted the retired volume and kept the moved one, which booted. By the code a tombstone counts only if the volume's cell is not listed and every listed cell lacks it.
