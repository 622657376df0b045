# A short outage of the cell lets a standby depose an owner that pulses

Status: open
Found by: a tester of [pulses](../pulses.md)

**How it shows.** A spare stands in, and idle owners are cut off from it and from the third home, so they keep their volumes by pulses. All hosts then lose
the cell for about 4 s. Within half a second of its return, standbys took 3 to 8 of 8 volumes. It took one to nine outages, and no loss was seen.
Release 0.7 passes.

**Cause.** It was read from the code, and not traced. A trial's ticks count while the cell is down. If the outage begins between the trial's first reading and
the next pulse, the head is unchanged at the second reading, and the standby claims at once. The owner sends no pulse until the mesh has answered it again.

**What is left to try.** No fix has been built yet.

| Option | What it needs |
|---|---|
| Hold a new trial if the reading that ends one was slow | A bound, or no standby would ever take over on a slow cell. It misses an outage that ends just before the trial does. |
| Read the head each second of a trial, and begin again at a late answer | The same bound, and a run through the model of takeovers. |
| Have the owner repeat its last pulse while the mesh is silent | An owner that the cell hears but cannot answer must still be replaced. |

**Test.** `known_issue_an_outage_of_the_cell_deposes_no_owner_that_pulses`, in the simulator.
