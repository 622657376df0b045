# Dead spares made a stalled cell look closed

Status: fixed
Found by: a developer of recovery, from a reader's doubt

**How it showed.** Three voters had links and no disks, and three spares were down. `recover` said that the voters ran "with no
majority", and offered to halt them. The nodes refused, so nothing was lost, but it then advised `--without`.

**Cause.** The cell counted as linked only if most of its seats said so, spares included.

**Fix.** `recover` also stops, with exit 3, if two seats say that they have a majority. Two may be a lying minority of five,
so `--without` takes their word away. The final verdict, exit 1, still needs most seats. `recover halt` is unchanged: linked nodes
refuse it, and it says to leave them running.

**Test.** `dead_spares_do_not_make_a_stalled_cell_look_closed` in `crates/cli/tests/cluster/recovery/halts.rs`.

**Cost.** None.
