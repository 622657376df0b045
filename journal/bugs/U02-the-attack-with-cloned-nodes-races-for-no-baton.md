# The attack with cloned nodes seldom had two launches ask for one baton

Status: fixed. It was a weakness of the attack, and no bug in a cell.
Found by: the [second reading](../checks/second-reading-of-the-write-path.md) of ab172882

**How it showed.** A launch reads its parked log before it asks for the baton. In the nodes' logs of 23 runs of `park-clones`, each launch that did so also resumed.
So no keeper had to refuse a second one. The same held in 8 runs from before [T80](T80-the-attack-with-cloned-nodes-closed-its-own-cell.md)'s fix.
The attack would most likely miss a keeper that gave a baton out twice. The simulator and the models plant that bug, as `KeeperReleasesTwice`.

**The late launches also take votes.** The three rivals have no links to each other, so each finds room on the others' seats. In 38 of 63 runs, late launches replaced two of them.
So each is killed only when its seat is handed back, or three could close the cell.

**Fix.** The attack now begins with a race. Two launches on one seat reach the keeper through taps, which know a request for the baton by its length, and pass on neither until both have come.
The seats' own nodes run on old disks meanwhile, so they answer roll calls and take nothing. The attack ends in an error if no race took place.

**Test.** `a_careful_program_holds_against_every_attack`. With a keeper that was patched to give its baton out twice, the attack said "two launches resumed one member".
