# Eighteenth check of the promises, of copies, segments and the mount

A model that wrote none of the code [listed the promises](promises.md), and judged what clients sent and got back while machines failed under load.
**No run lost an acked write, revived a deleted key or had a deposed owner answer.** Five bugs were found. Four are fixed, and the fifth only costs time.

| Bug | What happened | Found by |
|---|---|---|
| [Z270](../bugs/Z270-a-group-of-four-outlived-no-zone.md) | In a group of four hosts, no standby took over from the larger zone. | Reading |
| [Z271](../bugs/Z271-a-store-that-the-cell-refuses-was-counted.md) | A revoked or retired store counted as a copy, so `safe-to-stop` was wrong. | Reading |
| [Z272](../bugs/Z272-a-revoked-owner-keeps-its-standbys-out.md) | An idle owner on a revoked host kept its standbys out. | Reading |
| [Z273](../bugs/Z273-a-large-sql-load-is-slow-on-slow-syncs.md), open | A large SQL load is slow on a disk with slow syncs. | An old bug's script |
| [Z274](../bugs/Z274-an-owner-that-carried-on-could-not-move-back.md) | An owner that had carried on after a recovery hung when its volume moved away and back. | A recorded run |

## The recorded runs

The mesh had two cells of three nodes, and six hosts in three zones. Each machine had its own network namespace, and an ext4 that could lose power. The drivers share no code with the product.
They loaded `kv`, `sql` and a mounted Redis, with one copy and with three, and some volumes had 20 to 60 segments. Each launch of `kv` or `sql` read every key before it wrote.
The load was about 400 calls a second, on development builds and a crowded machine, so this check says nothing of speed.

- One zone's hosts were killed, paused, cut off or powered down, often with its nodes. Their disks were wiped, rolled back, damaged, filled or stalled.
- One zone lagged while a second was destroyed. Two zones paused, every host lost power, and two zones were wiped as soon as the count said three.
- Cells paused, and were recovered with and without a zone. Volumes moved, and stuck in transit. Hosts were drained and revoked, and the signing key was replaced.

The last three runs were of 63f5362f, with seeds 920, 921 and 928, and had 270,950 answered calls. Eight earlier runs, from 8da5442d on, had about 660,000 more, and a ninth found Z274.

| Promises that held in the last three runs | Rule | Checks |
|---|---|---|
| P2, P4 to P6, P8, P44, P62, P193, P194, P214 | A read fits the acked writes, and some prefix of those in doubt. | 85,152 |
| P21, P22 | Counters rise. | 118,759 |
| P16 to P18, P20 | A deposed launch answers nothing, and none is fenced without a rival. | 266 |
| P23, P195 | Nothing is served without a majority, and nothing is acked without two zones. | 48 |
| P3, P9 to P11, P203, P215, P238 | A true disk or group boots, and a bad one is refused. | 228 |
| P35, P43, P196 | No call fails beside a fault that should not stop it. | 223,250 |
| P204, P205 | Every volume serves again, and no standby deposes a well owner. | 230 |
| P49 | Small volumes' owners and standbys outlive a recovery. | 5 |
| P199, P206 | Three copies are back within 120 s, for an idle volume too if no tool asks. | 63 |
| P223 to P225 | Redis's counter is linearizable, its keys are right, and an old launch says nothing. | 40,684 |
| P202, P213, P75, P226 | Space and memory stay in bounds, and no disk has plain text. | 493 |

The judge caught all 58 doctored copies of those records. It also failed two runs in which the system was broken on purpose, by syncs that did nothing and by rolling back every disk.
Three other failures were the drivers' own, and were mended with no second reader. The judge blamed launches that the driver had stopped, and a mount that lost a race as it booted. The driver awaited a segment that no head listed.

## Upgrades and stored data

Seed 921 began on release 0.6, and followed the changelog under load. Nodes went one at a time, one in each cell went back, and volumes moved between levels 6 and 7. Keepers, platforms, agents and programs followed.
Three volumes then grew into segments, and seven were given copies. No call failed, but for those of the launches that were replaced. A build of 0.6 and each one-copy manifest were then refused.

The binary of each release from 0.1 to 0.6 stored volumes of up to about 150 MB. On 8da5442d each was recovered, read whole, written and given copies, with 20,400 right reads. That of 0.6 was repeated on 63f5362f.

## Single trials

These held: a recovery that lost writes, with one copy and three, and with only spares in reach; a cell that demands new manifests; a second zone's drain before the first has ended; a standby of a later group beside a busy owner;
segments under a limited key and a platform of 0.6; and volumes of 0.6 that spill on the disk that 0.6 asked for.

Of 217 scripts of earlier bugs, 206 pass, nine of them only after changes for the new designs. Three show known issues, six need a patched build, and two ran out of time and passed with more.
As an ordinary user with a clean clone, `demo` passed at b3b0c64d. So did 367 tests of the platform, the stores, the mount and copies at eed14a8b, of which 24 said that they were skipped. The platform's 24 for root were ignored.

## Not checked

P198 and P209 against a store that lies, P211, P212, P216 to P222, P227 to P230, P237 and P239 to P241 were not judged. P231 to P236 have only their bugs' scripts.
[Another check](of-the-mount-and-large-sql.md) has the mount, SQL and full disks, and [a third](of-reads-and-mounted-redis.md) has reads and Redis. The changes to large volumes' reads and full disks that came after 63f5362f were not in any run.
