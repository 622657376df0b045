# The attack with cloned nodes seldom has two launches ask for one baton

Status: open. It is a weakness of the attack, and no bug in a cell.
Found by: the [second reading](../checks/second-reading-of-the-write-path.md) of ab172882

**How it showed.** A launch reads its parked log before it asks for the baton. In the nodes' logs of 23 runs of `park-clones`, each launch that did so also resumed.
So no keeper had to refuse a second one. The same held in 8 runs from before [T80](T80-the-attack-with-cloned-nodes-closed-its-own-cell.md)'s fix.
The attack would most likely miss a keeper that gave a baton out twice. The simulator and the models plant that bug, as `KeeperKeepsTheBaton`.

**The late launches also take votes.** The three rivals have no links to each other, so each finds room on the others' seats. In 38 of 63 runs, late launches replaced two of them.
So each is killed only when its seat is handed back, or three could close the cell.

**A fix to try.** Hold each keeper's answer in its tap until both launches have asked.
