# Empty records cost an idle volume its data in a recovery from old logs

Status: open
Found by: a tester of the rule for takeovers

**How it showed.** A program wrote once and idled. Two spares stopped for some seconds, and the cell was recovered from logs that lacked that time. Each
boot then ended with `mesh_behind`, though the program had lost no write. Release 0.7 booted.

**Cause.** [An owner's empty records](../takeovers.md) are acked like any write, and stores and boots take any later ack for proof of a loss.

**What is fixed.** Spares with no copy are no reason to keep writing. The owner writes only while it misses a home, or a spare that has stood in. It also
writes once after that time, and once after its boot, to put out of date any copy that it has not heard of. That fails while such a spare still stands in.

**Tests.** In the simulator, `stopped_spares_leave_a_recovery_from_old_logs_nothing_to_lose`, which catches the planted bug
`OwnerDefendsAgainstEmptySpares`, and `a_new_owner_keeps_its_place_beside_two_stand_ins_that_it_has_never_reached`.

**Cost.** [Z855](Z855-unknown-stand-ins-depose-an-idle-owner.md), which loses nothing. Two cut links and two slow restarts are enough, as
[Z881](Z881-spares-that-outstay-their-homes-restart-depose-an-idle-owner.md) showed.

**What is open.** The same happens while a home and another zone's store are away, or if the recovery loses one of those single records.
`known_issue_a_recovery_that_loses_only_empty_records_stops_no_volume` shows the first. Three whole fixes were read through, and none has been built:

- **The owner keeps such acks from its records and beats.** That is not enough. A store also counts each head that it has read itself, and remembers it
  across restarts. And a record may be only one window past the ack that it names.
- **Stores and boots forgive the loss of empty records.** That needs a mark in a record's clear part, since other empty records end checkpoints and let
  files go. A store's known head must then be able to fall, and stores of 0.7 would still refuse.
- **The owner claims again, and writes nothing.** That defeats a standby's claim and needs no store. But stores tie links and their reading of acks to
  one epoch, and each claim starts a new log. It looks the most promising, as a command of the cell.

**What its tester tried.** Its script passes, and idle owners that missed a whole zone and a spare kept their place for 40 s, a full one too. Spares that outstay their homes' restarts let a standby depose an owner that cannot reach them (Z881), which is Z855 with two cut links.
