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

Those counts were taken on the mesh and SDK of 7d0a667 itself. Commit 6124ac0 added this owner and has none of the fixes, but other changes before it send each seed
another way. There `cargo test -p tallyguard-sim --lib harsh -- --ignored --nocapture` finds all four in the same 10,000 seeds:

| Fault | Seeds that fail | First seeds |
|---|---:|---|
| An abandoned recovery exports a volume | 2 | 3828, 3954 |
| Retired machines answer a recovery | 37 | 86, 219, 290 |
| The plan never names a voter that was left out | 12 | 813, 3051, 3152 |
| An abandoned recovery signs for an import | 12 | 938, 1652, 2933 |

## With the fixes

Every fourth seed now has this owner, and it follows the new manual. Each of the four faults is a planted bug that the tests must catch by its harm, and so is
deleting logs before the activation. The export is the rarest, so the audit also fails a run on the cause: an identity that does anything before its activation.
That shows within the first two hundred seeds, where the harm takes up to about two thousand.

With quorum writes a move first freezes its volumes, and takes effect in a later entry. The power cut still came at the order's own entry, and so the export's harm
showed in none of 6,750 harsh seeds. It now comes at the last entry.
