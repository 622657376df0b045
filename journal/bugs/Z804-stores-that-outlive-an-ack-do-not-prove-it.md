# Stores that outlived an ack did not prove it if the cell had died

Status: fixed, as far as a store has heard of the ack
Found by: the tester of the fix of [Z591](Z591-a-replaced-owner-leaves-no-proof.md)

**How it showed.** A program was killed just after an ack, and the cell died 0.3 s later. The stores ran for 5 s more. After a recovery from old disks, the deleted key signed, though the limits said that such stores remember.

**Cause.** A store saved an ack only when it had read it from the mesh. One that the owner had told it of stayed in memory.

**Fix.** A store also saves the last ack that it has heard of, whenever it asks for the head, as it does two seconds after the owner falls silent.

On real processes, a kill 0.5 s after the ack is now noticed, and was not before. An owner tells of an ack with its next beat, within 250 ms.

**What is beyond it.** The tester's own case, a kill at once, still goes unnoticed. If the owner dies before it has told the stores, and the cell before they ask, no survivor has heard of the ack. Only a round to the stores before each ack could change that.
[The limit](../../docs/understand/limits.md#nothing-outlived-the-last-ack) now says so, and that stores of release 0.7 remember nothing.

**Test.** `an_ack_that_an_owner_told_of_is_saved_though_the_cell_never_answers`

**Cost.** None for a write. A reading of the head appends at most two entries to the history, where it was one.

**What its tester tried.** In those runs all 24 volumes with three copies that lost no write booted, so the saved acks raised no false alarm. A cell that dies just after the ack was not tried again.
