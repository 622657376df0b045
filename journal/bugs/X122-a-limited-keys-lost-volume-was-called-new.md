# A limited key's lost volume was called new

Status: fixed
Found by: the second tester of the fixes for several cells

**How it showed.** A recovery lost a tagged volume's record. On its true disk the program ended `not_attested`, and not `mesh_behind`.

**Cause.** As in X83: a limited key's session never had the right to create its volume, so the disk was not compared.

**Fix.** For a tagged name it has that right wherever the cell's state refuses the first boot anyway.

**Test.** `a_limited_keys_program_compares_its_disk_once_the_cell_awaits_entries`, in `crates/protocol/tests/protocol/limits.rs`.

**Cost.** None.
