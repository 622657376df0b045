# Two runs of *Late founders* never opened their cell

Status: explained, by a repeat with a new driver. No fault of the product was found.

Found by: the twelfth check, in seeds 020 to 027. Its driver and logs were not kept, so these are the same stories and not the same runs.

**The repeat.** Five voters are recovered on real processes, with two founders cut off from their peers. Once the new charter is current, two others are killed with their keepers, and the third parks.
The operator's command is killed too. The cut then heals. Each row ran on release 0.5 and during the work on 0.6.

| The strike comes | The cell |
|---|---|
| Within 2 s, with the charter on every machine | Opens by itself, and waits for its activation. `recover apply` gives that, as `status` says. |
| Before the machines have the charter | Stays shut, and `status` says that three nodes run under another charter. It opens once the charter is copied. |
| After the late seats were vacated | Stays closed, and rightly: one voter of five is left. A recovery follows. |

Every run ended with the acked write. The last two rows are the causes that the check had read from its logs, and each does keep a cell from opening.

**A trap.** Our first driver ran plain `recover` at once after the cut had healed. That found no open cell, asked for recovery nodes and exited 3, so the cell was never activated. Five seconds later the same command succeeds.

**Test.** `a_parked_founder_resumes_beside_one_that_has_yet_to_get_the_secret` plays the first row in the simulator.
