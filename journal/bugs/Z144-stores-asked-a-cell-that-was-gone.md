# Stores asked a cell that was gone

Status: fixed
Found by: reading where stores meet the retirement of a cell, and then real processes

**How it showed.** A stopped volume's cell was retired, and its nodes were stopped. A store that restarted and one that was wiped then said that they were fetching,
and `volume copies` stayed at 1.

**Cause.** A store reads the head from the cell in the last owner's manifest, and only a new owner replaces that. `cell give-up --idle-are-stopped` took a stopped program to mean that nothing needs the cell.

**First fix.** `cell give-up` refused while a volume with copies had not booted since it left. A store that was down during that boot still kept the old manifest.

**Fix.** The host tells its store the cells, and the guard in `cell give-up` is gone. The store asks the listed identity of a volume's cell beside the pinned one, which also covers a recovery that demands new manifests.
It asks the other cells only once the host no longer lists that cell. To ask them always would let one compromised cell have every cell's volumes erased.

**Tests.** `stores_find_a_stopped_volume_whose_cell_has_been_given_up`, `it_asks_the_other_cells_only_once_its_host_no_longer_lists_the_one_that_it_knows` and
`it_believes_the_successor_that_its_host_lists_though_no_manifest_may_follow_it`
