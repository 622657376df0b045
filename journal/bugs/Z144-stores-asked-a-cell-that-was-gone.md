# Stores asked a cell that was gone

Status: fixed for `cell give-up`, and otherwise open
Found by: reading where stores meet the retirement of a cell, and then real processes

**How it showed.** A stopped volume's cell was retired, and its nodes were stopped. A store that restarted and one that was wiped then said that they were fetching,
and `volume copies` stayed at 1.

**Cause.** A store reads the head from the cell in the last owner's manifest, and only a new owner replaces that. `cell give-up --idle-are-stopped` took a stopped program to mean that nothing needs the cell.

**Fix.** `cell give-up` lists each volume with copies that has not booted since it left, whatever the flags.

**What is left.** By reading, a store still keeps the old manifest if it was down during that boot, or if the boot used the old one. And `give-up` cannot tell whether a volume that left with no owner has booted.
The full fix is for stores to keep and pass on a manifest for each cell, and to ask them all.

**Test.** `a_cell_is_not_given_up_while_the_stores_of_a_stopped_volume_need_it`
