# A recovery ends an owner with one copy before it looks for damage

Status: open
Found by: a tester who read the simulator's seed 2990, on real processes. Release 0.7 has it too.

**How it showed.** A large volume was under load when its cell died, and its logs were deleted during the outage. After a recovery that lost nothing, the owner exited with 3, and every boot was `corrupt`. If an append finds the damage first, it heals.

**Cause,** by reading. An owner with segments that no ack has named ends at its new claim, unless it already knows of damage. It does not look first, and its memory was the last sound copy.

**No fix has been tried.** Only stores delete such segments, so an owner with one copy could always go on. The simulator's judge must then allow that. A renewal's set-back and a dead end also end an owner with no look.

**Test.** Only the tester's script shows it.
