# Stores kept a retired volume if their hosts had known its cell

Status: fixed
Found by: a tester of the fix of Z545

**How it showed.** An operator retired a volume, gave up its cell, and copied the new export to the hosts with `rsync -r`. The stores kept the volume, and a new one never got its room.

**Cause.** A host believed a cell's tombstones only if it had no charter of that cell. Copying an export deletes nothing, so it always had one. The first test's hosts shared the operator's directory.

**Fix.** A host believes any tombstones that a cell has signed at its end. That costs nothing.

**Test.** `stores_delete_a_retired_volume_whose_cell_has_been_given_up` now leaves the charter in place, and fails without the fix.
