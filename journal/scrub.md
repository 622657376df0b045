# How often a store hashes its files

**The problem.** A store noticed a changed file by its length or its change time, within a minute. Rot changes neither, and waited for a hashing of every file once a week.
The benchmark's `store-tamper` with `flip` showed it: an idle volume stayed short of a copy past the bound of 120 s, and `volume copies` counted three meanwhile.
A week was chosen for stores of terabytes. But most volumes are under a megabyte, and all 60 of a Keyhold store can be read in a few milliseconds.

| Option | Why not, or why |
|---|---|
| Have the modelled disk report a flip as a changed time | A host's edit does change the time, but rot does not. The benchmark would pass, and the product would be no better. |
| Hash everything each minute | A store with 1 TB would need 17 GB a second. |
| One queue of all the store's files, at a fixed rate | A small volume waits behind a large one: 20 minutes for each 10 GB at 8 MiB a second. |
| A period for each volume, in proportion to its size | The rate is bounded, but a large volume is then read in one burst. A restart also forgets when it was due. |
| **A share of a fixed rate for each volume, spent file by file** | Chosen. It has no timer of its own, since it runs at the look that each volume has anyway. |

**The rule.** A store has 8 MiB a second, split evenly among its volumes. A volume saves its share, up to its own size, and spends it at each look on its next files.
A file costs at least 16 KiB. These times are computed from the rule:

| The store has | A volume of | Is hashed whole |
|---|---|---|
| 60 volumes | up to 8 MiB | each minute |
| 60 volumes | 10 GB | every 20 hours |
| 1 volume | 10 GB | every 20 minutes |
| Any number | any size | at least once a week, as before |

**Counting.** A tool's count spends the savings too, and waits up to a second for the hashing. So a small copy is hashed for each count, and a rotten one is not counted.
Tools are anonymous, but the savings bound what they can make a store read. A spare that wants to leave asks the homes in the same way.

**The order.** A round goes from newer files to older ones. In the other direction, a volume that grows faster than its share would never come back to its old segments.
The first file is drawn by lot, so a store that restarts daily does not hash the same few files for ever.

**What is left.** Unused shares are not passed on to large volumes. Rot in a large idle volume is still counted as a copy until its file's turn comes.
