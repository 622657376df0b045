# `order retire` exited 0 while the volume of that name served on

Status: fixed

Found by: a tester of the fixes to names and orders

**Cause.** A directory from before the second cell had the name under the wrong birthplace, and the cell made a tombstone for that id.

**Fix.** A cell that takes only entered volumes refuses to retire one of its own that has no record. The tool enters it first, with the
search of A16.

**Tests.** `what_a_directory_of_one_cell_signs_with_no_network_boots_no_second_volume` in `recovery/copies/births.rs`, and
`nothing_but_an_entry_creates_a_volume_even_after_a_recovery` in `crates/mesh/tests/cell/births.rs`.

**Cost.** Retiring a volume that was never entered needs every cell, and a key that may order `set-program`.
