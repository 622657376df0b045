# Nineteenth check of the promises, of release 0.7

A model that wrote none of the code recorded what callers sent and got back while machines failed under load, and judged each record against [the promises](promises.md).
**No run lost an acked write, revived a deleted key, had a deposed owner answer, or served a volume that a recovery had rolled back.** It found no bug in the product.

## After the last fix

Five runs of a6609c2f, the release's last change of code, had 16.8 million answered calls and 452 owners, at 11,000 to 15,000 calls a second each. Their seeds were 701 to 703, 706 and 707.
Together they played every fault below at least once, 53 in all. Seed 706 began on release 0.6, and seed 707 added three volumes whose signed space was full. The large volumes ended with up to 73 segments.

| Promises | Rule | Checks | Verdict |
|---|---|---|---|
| P2, P4 to P6, P8, P44, P62, P90, P193, P207, P208, P214, P223, P224 | A read fits the acked writes, and one prefix of those in doubt. | 5,985,096 | held |
| P21, P22 | Counters rise. | 8,321,518 | held |
| P16 to P18, P223 | A deposed launch answers nothing. | 1,988 | held |
| P20, P43, P205, P225 | No owner ends or is replaced without a cause. | 452 | held |
| P3, P11, P13, P196, P197 | A boot on true files succeeds. | 451 | held |
| P9, P14, P50, P59, P203, P238 | An old disk, group, version or build, or a revoked host, is refused. | 130 | held |
| P23, P46 | Nothing is served without a majority, or before an activation. | 1,749 | held |
| P194, P195 | Nothing is acked while two zones' disks stall. | 10 | held |
| P15, P50, P200 | A volume that was rolled back or retired never serves again. | 194 | held |
| P59 | A revoked host serves nothing after the receipt. | 3 | held |
| P35, P43, P90, P196 | No call fails beside a fault that should not stop it. | 16,845,717 | held |
| P49 | A small volume's owner carries on, 18 times after a recovery that lost nothing, and 19 times after one that lost only other volumes' writes. | 37 | held |
| P199, P204 | Every volume serves, and has three copies again, within 120 s. | 221 | held |
| P213 | A large volume's enclave stays within 512 MiB, and the 100 MiB that copies may add. | 220 | held |
| P75, P226 | No host's disk has plain text. | 35 | held |

The judge caught all 492 doctored copies of these records. Five runs of the older drivers, with seeds 710 to 714, then held every rule too. They had 276,000 answered calls, beside 1.9 million acked writes of the benchmark.

## How the runs work

The mesh has two cells of three or five nodes, six hosts with stores in three zones, and one host for volumes with one copy. Each machine has its own network namespace, and an ext4 that can lose power.
Those file systems lie in memory, so the check says nothing of speed. The binaries are release builds with no link-time optimization, and the driver shares no code with them.

Ten volumes run `kv`, `sql` and a mounted Redis, with one copy or three, and five of them are large enough for segments. Each launch reads every key, and then sends pipelined writes, deletions and reads.
Some writes to SQL and Redis set two keys at once. The judge demands that a successor finds every write up to the last success, and then some prefix of the rest.
In two runs of three, owners and stores are also killed at random inside the other faults.

| Fault | How it was played |
|---|---|
| A zone lies | Under its running stores, files are put back, overwritten with old bytes, swapped with each other, flipped, cut, removed or given junk. Owners then die, so that boots meet the lie. |
| Every store is put back | A boot must be refused or right, and all must serve once the true files return. |
| A zone is lost | It loses power, pauses, or is cut off from all, from the mesh or from the stores. Its disks stall or fill. One zone lags while a second is destroyed. |
| A recovery that loses nothing | Owners carry on, also after 33 s, without a seat, or beside a wiped zone. Others sleep through it, and wake beside a rival. |
| A recovery from old disks | Volumes that wrote since must never serve again, even after a move and a restart of every store. That includes a sleeping owner whose head is the one that comes back. The others must carry on. |
| Moves between cells | Volumes with segments and copies move and come back after a recovery. Either cell, or a zone, loses power in mid-move. |
| A drain | It is planned or signed while the cell is closed, with the old host alive or dead, or runs while another zone is destroyed. |
| Revocations and keys | A large volume's host is revoked and replaced. A busy volume is retired while a zone is off. The signing key and every security version change. |
| An upgrade | A loaded mesh of 0.6 is upgraded node by node. One node in each cell goes back, and volumes move between levels 6 and 7. Relays and programs follow, three volumes of about 150 MB spill, and five are given copies. Every key that 0.6 stored is read. |

## Earlier runs

Ten runs of aa6be6ef and 19377972 had 49.8 million answered calls and 139 faults, at 11,000 to 22,000 calls a second, and every rule held.
One added three volumes whose signed space was full. Those refused writes, and still took deletions.

**The judge can fail.** It caught all 1,053 doctored copies of those records, among them a lost last write and a revived key. One more run put back every node's disk and every store together, which no
system could notice. The judge failed it on four rules.

Three more runs stopped on the driver's own mistakes, and were not counted. It awaited a takeover from a well owner, and restored saved files over a volume that had written since. It also opened one of its windows late,
and expected `stores plan` to work while a cell was closed. A second model read those changes to the driver.

Four older drivers play `limiter` and `vault` too, with hostile relays, nodes' bad disks, parking and power cuts. They were written for release 0.6, and failed on df6cfd97 for three reasons that are not the product's.
A second model read the changed rules, and found two gaps in them. Those were closed with no further reading.

| What they flagged | Why | What they now demand |
|---|---|---|
| An instance was served after a recovery. | Owners now carry on. Writes that waited for the new claim keep their old counters. | Later writes have the new generation's counters, and any other instance ends in time. |
| The head was two past the last write. | A checkpoint now takes two empty writes. | That is allowed only if the disk has such a checkpoint. |
| A write was acked while most disks failed. | That run was on a `tmpfs`, which lets an open file be written though it is marked immutable. | Nothing else. The same seed had no such ack on a real disk. |

## What was seen beside the promises

- A large volume's owner carried on through 53 of 70 recoveries, and otherwise exited as the manual says. It rarely carries on if its space is full, since it is then always merging.
- After an earlier drain, `stores plan` must read the heads, and so exits 3 while a cell is closed. The next drain then waits for the recovery.

## The scripts of earlier bugs

As they stood, 195 of the 217 scripts passed on aa6be6ef. With the outdated ones mended where they could be, 209 passed on 646bfa12.

| Scripts | Why they failed | On 646bfa12 |
|---|---|---|
| A9, A42, N19, and six of A32 to A34 | Outdated. They used the crates' old paths, or needed a small example built. | pass |
| A1, C19 | Outdated. They now use a writer in C, and let the owner carry on. | pass |
| X460, Z2, W47 | Outdated. A copy of a node's log is no longer resumed on or trusted, which the scripts took for a failed set-up. They now accept that refusal. | pass |
| Z15 | A known issue, which has since been fixed | passes |
| X590, X591, X592 | A documented limit. SQLAlchemy now refuses `autocommit=False`, and such a pragma inside a transaction. | refused |
| Z8 | Outdated, since the vault no longer fills at 256 MiB. If it may not spill, it fills and cannot sign, which is [a limit](../bugs/Z8-a-full-vault-could-not-sign.md) of any full vault. | fails |
| W71, two scripts | The known issue of [a large load on slow syncs](../bugs/Z273-a-large-sql-load-is-slow-on-slow-syncs.md). One runs out of time. The other has syncs of 1.5 s, and did so only on a crowded machine. | no answer |
| A10 | Outdated. It syncs a log through its own descriptor, which a program no longer has. | cannot be built |
| D11 | Outdated. It cannot make its seat win the election, as was so in release 0.6. The bug's other script passes. | no set-up |

## Not checked

- A store whose process lies. Only its files did here, and [`attack --copies 3`](../../docs/write/adversary.md#with-three-copies) plays the rest. So P198 was judged in part, and P209 not at all.
- P201, P202 and P206 beyond the return of three copies. P210 to P212, P215 to P222, P227 to P230, P237 and P239 to P242. P231 to P236 have only their bugs' scripts.
- The known issues that break P204 and P205. No run had half of a group down, two zones' disks full, or only idle owners on a revoked host.
- Volumes of over about 200 MB, programs in C or Python under faults, and separate machines.
- Any bound on time but 120 s for service and three copies to return, and the callers' timeout of 30 s.
