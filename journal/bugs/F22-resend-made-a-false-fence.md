# After a recovery and a resend, an owner with no rival was fenced

Status: fixed

Found by: a tester of the operator tools.

**How it showed.** A paused program's volume moved, the new cell was recovered, and the operator resent the move. The program
woke to `fenced`, and was never restarted.

**Cause.** The resend points the old cell's record at the successor, so the program's handshake met no recovery. It took a
record with no owner for a recovery only after two moves that it had not seen.

**Fix.** One unseen move is enough, if the cell that answers is a successor.

**Test.** `an_owner_that_follows_a_move_straight_into_a_successor_is_not_told_that_it_is_fenced` in
`crates/sdk/tests/volume/moves.rs`.

**Cost.** An owner that sleeps through a move into such a cell and then `order set-program` exits 3 and not 4. Its next launch
is refused.

**Not built.** Keeping the old identity in the record. That changes the replicated state, would not mend records that were
already rewritten, and would strand programs that cannot follow a recovery though the operator has sent their volumes there.

**That cost has gone.** Such an owner now [claims again](../carrying-on.md), and takes the cell's `wrong_program` for a fence: `an_owner_that_sleeps_through_a_move_and_a_new_program_is_fenced`.
