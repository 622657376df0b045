# No standby takes over after some moves

Status: fixed. The once-recovered cell needs the old cell to be at level 8.
Found by: a tester of the core

**How it shows.** A volume moved to a cell that had once been recovered. With its owner's host and one spare down, no launch could boot. And after a
cell was drained and stopped, standbys still said that they were ready, and never took over.

**Cause.** `RecoveredHeads::judge` takes any counter from below the cell's generation for a recovered head, which needs two whole zones.
`Instance::look_for_move` acted only for an owner.

**Fix of the drain.** The drain's hint now wakes a dormant standby too. That was not enough on real processes: the stores had read no head while the owner
beat, so they still asked the stopped cell. They now follow the hint too, at one reading for each volume. The tests are
`a_waiting_standby_looks_for_its_volume_when_its_cell_is_drained` and `it_follows_its_volumes_out_of_a_drained_cell_before_that_stops`.

**Fix of the once-recovered cell.** From level 8, the old cell writes the destination's generation into the upper 16 bits of the move's number. A record predates a recovery only if both
its counter and that number do. A resend keeps the number, so what it puts back still predates the recovery that lost it. A record with no owner, or one that predates its old cell's own recovery, gets no such
number, so [Z421](Z421-a-move-forgot-a-recovery.md) stays fixed. Every release asks of the number only that it rises, so no frame or state changes.

**Cost.** Such a volume's replies are up to two bytes longer, and `events` asks every cell for it. Programs of 0.7 still need two whole zones. A volume's 65,536th move reads as a generation, which matters only beside a resend below level 8.

**Other ideas.** A boot saw the same record after an ordinary move as after `order resend --delivered`, which puts back an old record with its old
owner. These were weighed, and not built:

| Idea | What stands against it |
|---|---|
| Trust a head that has an owner | The resent record has one, so the boot would skip the search for lost writes. |
| Clear the owner in a resend, from level 8 | A boot cannot see the level, or whether the resend came before it. |
| Have the owner jump to a counter of the new generation | A successor's claim jumps to the same counters. |
| Have a standby search while all stores are up, and remember that | A dormant standby does not learn of a plain move, and it would not help a boot. |
| Have the owner claim again after such a move | This is sound, but an idle owner does not hear of the move. The cell must let an owner claim, from level 8. A renewal can also end a busy program, so it should wait for two whole zones and a pause in the writes. |
| Mark the record until its next claim | It changes every program's frames. |

**Tests.** `a_move_to_a_cell_that_was_once_recovered_makes_no_boot_need_two_whole_zones` in the simulator,
`from_level_8_a_volume_does_not_predate_the_recoveries_that_its_new_cell_had_before_the_move` and `a_move_hides_no_recovery_of_the_cell_that_it_leaves`.

**What its tester tried.** With a home and another zone's spare down, a volume that had moved to a once-recovered cell booted, beside stores of either release. About 45,000 calls through 60 moves and 28 lossless recoveries gave no wrong answer or reused counter; cells of 0.7 were not tried.
