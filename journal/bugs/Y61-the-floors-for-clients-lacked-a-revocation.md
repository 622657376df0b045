# The floors for clients lacked a revocation that every cell enforces

Status: fixed
Found by: a lead of the tester of the operator's tools

**How it showed.** A directory that had not given the revocation, or had been restored from a machine's copy, built a folder `floors` without it. Nothing said so, and clients would believe the revoked machine.

**Cause.** The tools compared a directory with its cells in one direction only.

**Fix.** `status` adds for clients what every cell signs for. It warns of the rest, as does each order for a floor.
Taking one cell's word was rejected, since a compromised cell could then turn clients against other cells' programs.

**Test.** `clients_get_a_revocation_that_every_cell_has_and_the_directory_lacks`, in `crates/cli/tests/cluster/placement/pending_floors.rs`.

**Cost.** One more review of each cell, while they all show something that the directory lacks.
