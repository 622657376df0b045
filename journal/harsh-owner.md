# A harsh owner for the simulator

## The problem

A million seeds ran clean at 7568367, and a review by hand then found four ways to roll a volume back or lose it, all through a recovery.
The simulator had struck nodes, disks and networks hard, but its owner never made a mistake. It finished each recovery that it began,
used the right machines, and signed only plans that met a rule of its own, which was stricter than what `root sign` tells the signers.

## What it finds in the code of 7d0a667

The owner now abandons foundings and recoveries, restores deleted logs, leaves seats out, replaces machines and loses power during orders.
Hosts show old backups, and retired machines answer at the new seats' addresses. These are seeds 0 to 9,999 with that owner:

| Fault | Caught as | Seeds in a thousand | First seeds |
|---|---|---:|---|
| An abandoned recovery exports a volume that its successor still has | The volume is live in two cells | 0.2 | 1694, 9997 |
| Retired machines answer a recovery, and the plan shows nothing missing | A stale answer | 2.9 | 240, 480, 833 |
| A spare had taken a vote, and the plan never names it | A stale answer | 0.9 | 2395, 4301, 4423 |
| An abandoned recovery signs for an import, and the source drops its record | The volume is in no cell | 1.2 | 1249, 2819, 3792 |

The rows sort failures by their message and by what the run had been through. The stories of seeds 1694, 240, 2395, 4301, 4423 and 1249 were read, and match their rows.
Another 2.1 seeds in a thousand failed with other messages. In half of those the cell could not be recovered at all, after an abandoned successor had deleted logs.

To repeat this, check out the commit that added this file and run `cargo test --release -p tallyguard-sim --lib harsh -- --ignored --nocapture`.
The counts were taken on the mesh and SDK of 7d0a667 itself, and that commit, which has none of the fixes, gives the same ones.
