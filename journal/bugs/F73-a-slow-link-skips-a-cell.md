# Over a slow link, a revocation from an old directory skipped a cell

Status: fixed

Found by: a tester of the fixes to orders

**How it showed.** With a round trip of 1.2 s, `order revoke-machine` and `volume list` exited 0 without a cell that the
directory lacked, and a used name was signed as new.

**Cause.** The review that shows a cell's record of the others had 1 s, and its failure was dropped. A new cell took the
others' floors in the same way.

**Fix.** A command for every cell gives that review `--timeout`, and fails without it. Signing a new name and founding a
cell must work while a cell is down: after the first second they ask the seats, and wait on if any says that it has a
majority.

**Tests.** `a_slow_cell_still_shows_that_the_directory_lacks_another` in `crates/cli/tests/cluster/recovery/orders.rs`.

**Cost.** Signing a new name takes up to 4 s longer if a cell's addresses drop packets, and up to a minute longer if a seat
says that its cell is open and no review comes. The seats had only 2 s, until [H12](H12-a-slow-cell-was-taken-for-down.md).
