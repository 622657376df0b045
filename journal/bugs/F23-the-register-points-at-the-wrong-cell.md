# A repeated move exited 0, and pointed the register at the wrong cell

Status: fixed

Found by: a tester of the operator tools

**How it showed.** An offline move was submitted again after the volume had moved back, or a stuck move was called back.
Each exited 0. `order retire` then went to a cell that did not have the volume.

**Cause.** A cell that once sent a volume somewhere takes that move as a repeat, and the register believed the receipt.

**Fix.** [The check at the end of a move](B08-a-move-succeeds-with-the-volume-elsewhere.md) fails. It also follows the cells'
signed records to where the volume is, or is bound, and enters that in the register. It goes by the count of moves, since
two cells can each show a move to the other.

**Test.** `a_move_that_only_repeats_an_old_one_fails_and_leaves_the_register_right`.

**Cost.** None. If the command is killed before that check, the register is wrong until the move is run again.

**A killed command.** The register was written only when the command ended, so killing one that waited for a stuck move lost all its moves. A thread now writes each accepted order at once,
and the command does not wait for that. The test is `the_register_has_a_move_whose_command_still_waits`. A kill between a receipt and that write still leaves the register behind, until
the next order for the volume corrects it. Keeping the order's note until then was rejected: notes are in order only within one cell, so a late one could undo a later move.

**What the tester of that work tried, before any later mending.** After the killed commands, the register was behind twice, and the next order corrected it.

**Keeping the note would also gain nothing.** A note is settled by asking the old cell, and every signing and order already corrects the register by asking that cell.
