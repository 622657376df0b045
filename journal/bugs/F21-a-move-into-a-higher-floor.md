# A move into a cell with a higher floor stopped the program for good

Status: fixed

Found by: a tester of the operator tools

**How it showed.** Floors are raised one cell at a time. `order move` to the cell that was ahead exited 0, the program ended
with an exit code that is never restarted, and the move back was refused.

**Cause.** The tool checked only that the new cell's floors were not lower.

**Fix.** For each floor or revocation that only the new cell has, `order move` and `order submit` inspect the volumes. They
ask first if a volume's last instance, or its newest manifest, may be shut out. They do not refuse, since an idle volume
may well boot next with a newer manifest. No cell shows which key signed an instance's manifest, so a higher signer floor
asks about every volume that has booted.

**Test.** `a_move_asks_before_it_takes_a_program_to_a_cell_that_shuts_it_out`.

**Cost.** A review of each cell, and an inspection of each volume if their floors differ. Scripts then need `--yes`.
