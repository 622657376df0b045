# Smaller faults of the fixes to names and orders

Status: fixed

Found by: a tester of the fixes to names and orders

- **A full cell failed a whole batch, every time.** Names were placed without regard to room. They now go to the cells that have some, and the
  refusal of an unused entry no longer blames the directory. Test: `a_batch_that_a_full_cell_has_no_room_for_goes_to_the_others`.
- **A killed `--new` left `status` warning of a receipt.** The repeat now settles those notes. Test: the end of
  `an_entry_that_was_checked_before_another_operators_is_void_when_it_arrives`.
- **A revocation that a recovery had carried out "never took effect"**, since H18 read only the list of orders. It reads the floors too.
  Test: `a_revocation_that_a_recovery_carried_out_is_not_called_void`.
- **H13 counted spares as voters.** Test: `an_install_with_no_receipt_takes_no_spares_word_that_the_cell_is_inactive`.
- **`--new` gave a slow cell only 10 s.** Test: `a_new_name_waits_half_a_minute_for_a_cell_that_may_be_slow`.

**Cost.** `--new` waits 30 s for a cell that is down.

**Seen to fail.** Each of the five tests, with its own part taken out.
