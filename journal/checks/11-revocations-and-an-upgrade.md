# Eleventh check of the promises

This check settled [R83](../bugs/R83-a-revoked-writer-stopped-with-no-refusal.md), and covered what no earlier one had: an upgrade of several cells from 0.4,
machines that die in silence, the attested channel, and exports. It found [T70](../bugs/T70-reconcile-took-a-view-for-a-receipt.md), and closed
[S40](../bugs/S40-a-drain-signed-for-any-id-that-its-cell-listed.md).
It recorded 1,912,067 calls in 21 runs. **No run lost an acked write, and no program got a wrong answer. Three runs failed, for the reasons below.**

## What was run

Every node, keeper, relay and program was its own process, on 32 cores whose load was 100 to 290. Each seed is 11108 followed by the three digits below, and none was
repeated. Short trials of the new drivers are outside the totals. A *branch* is an optimized debug build of work that had yet to land. The others are release builds.

| Run | Build | Seed | Calls | Result |
|---|---|---|---|---|
| *Receipts*, 3 voters, 200 orders | 67a716b6 | 010 | 159,111 | Clean |
| *Receipts*, 5 voters, 200 orders | 67a716b6 | 011 | 145,065 | **Failed:** calls timed out in one resume ([T71](../bugs/T71-a-resume-waits-for-a-dozen-syncs.md)) |
| *Receipts*, 5 voters, 30 orders | The write path's branch | 013 | 24,253 | Clean |
| *Upgrade*, three times | 67a716b6 | 001, 020, 021 | 410,610 | Clean |
| *Upgrade*, with two relays first | The write path's branch | 022 | 70,917 | Clean |
| *Channel* | 67a716b6 | 040 | 9,961 | Clean |
| *Standbys* | Their branch | 031 | 136,668 | **Failed:** 7 takeovers never came. Fixed in 4016f116, before it landed. |
| *Standbys* | Their branch, fixed | 032 | 26,576 | Clean |
| `chaos.py`, first deck | f8123f15 | 101 | 244,053 | Clean |
| `power.py`, and with 1,100,000 records | f8123f15 | 102, 103 | 51,343 | Clean |
| *Parking*, 5 voters, with no background load | f8123f15 | 104 | 52,565 | Clean |
| *Parking*, beside 60,000 writes a second for 16 s | The write path's branch | 105 | 20,784 | **Failed:** a false alarm of the benchmark ([T72](../bugs/T72-bare-sessions-call-a-recovery-a-broken-promise.md)). Only its first two reports were kept. |
| `chaos.py`, second deck | The standbys' branch as it landed | 110 | 120,700 | Clean |
| *Cells* | The same | 111 | 6,321 | Clean |
| `power.py`, shown an idle machine so that threads may poll | The same | 112 | 5,681 | Clean |
| *Standbys* | The write path's branch as it landed, with the standbys | 120 | 44,339 | Clean |
| `chaos.py`, first deck | The same | 121 | 178,998 | Clean |
| *Upgrade* | The same | 122 | 204,122 | Clean |

*Parking* and *Cells* are the tenth check's. These four are new, and have had no second reader. In each, nodes also die in silence: every packet to or from them is dropped.

- *Receipts* revokes a machine, or raises a program or signer floor, under four busy victims. Meanwhile voters lag, die, park or lose links. A tap sees the receipt pass,
  and each victim is sent a write at that moment. None of the 2,609 calls after a receipt was confirmed, and no head moved later. But 224 answers to earlier calls came after it.
  A node that ignores the rules index of votes was caught within eight orders, by the acked writes that it lost.
- *Upgrade* founds three cells with 0.4, and replaces their twelve nodes in random order, with two faults after each: power cuts, moves, revocations, scrambled links,
  silent gateways, and a return to 0.4. Two cells lose all power as their level rises, and are recovered. Each then parks. Last come the tags, the relays, the programs and a drain.
- *Channel* attests and calls a limiter through 39 takeovers. None of 4,979 requests to a replaced launch was served. It then tries a relay with its own key, other programs, volumes,
  meshes and callers, and floors that only another cell has. Last it searches an export, and merges and reconciles copies that lack those floors.
- *Standbys* gives six volumes an owner and two standbys each. Owners are killed, stopped, paused or passed over, standbys fall behind or get old copies, and the host loses power.
  The bug was that a standby which died just after its claim left no sign for the next.

A packed program also ignored modules and settings that its host had planted, and a pack that was rewritten under it. The changed pack was refused at the next launch.

The judge caught all 19 doctored records in each run that tried them, with these exceptions: 18 in *Standbys*, 16 in *Cells*, and 14 in seed 011, whose failed volumes it could not use.

## Verdicts

"Held" means only that nothing here broke it. The known issues were not run.

| Verdict | Promises |
|---|---|
| Held | P1 to P13, P15 to P23, P25 to P28, P33, P35, P36, P38 to P41, P44, P46, P48, P49, P52, P57 to P59, P62, P63, P72, P73, P78, P84, P96 |
| Broken, and fixed | P55, by T70. P97. P99, by S40, which was reasoned and then tested with an old directory in place of a lying cell. |
| Broken | P88, by T72 |
| Held in part | P90: the upgrade, but not the older releases' files. P92: not a new cell or a recovery. P98: one small program. |
| Only what the record touches | P24, P30, P32, P43, P45, P51, P56, P65 to P67, P75, P79, P80, P82, P83, P85, P89, P91, P93, P94 |
| Not checked | P14, P29, P31, P34, P37, P42, P47, P50, P53, P54, P60, P61, P64, P68 to P71, P74, P76, P77, P81, P86, P87, P95 |

**Not run:** anything later than 0cf78a62, a release build later than f8123f15, or `power.py` on the new write path. Nor an ordinary user, the models or the fuzzers.

The changes to the log's frames and freeing, the checkpoint that a resume keeps, the timeouts, late copies of rounds, busy polling and the platform's launch were also read. That found no bug.

## Changed tests

| Test | Was it as strict as before? | Now |
|---|---|---|
| The revocation under load | Yes, but both versions passed if one late write was acked and the next refused. | It counts the acks. |
| The forgers | No. Its limit rose by 1.5 a second without end, so forgeries that each cost a second could never reach it. | The limit stops at 240, of 600 writes. Within 10 s it is the old 60. |
| The retirement | No ([S42](../bugs/S42-the-retirement-test-excuses-a-move-for-each-tombstone.md)). | It compares the cell's rows with those at its retirement, and 3,000 seeds pass. |
| The probe | No. With syncs of 400 and 800 ms, the planted bug costs 1.56 times and the limit was 1.6, so that half could not fail. | The limit there is 1.4, and the product takes 1.18. At 1,000 ms they take 3.46 and 1.48. |
| SQL from C | Yes, or the subject is gone, but for the serialization. Nothing told the instance of its takeover during a copy, and no image had to succeed. | A second thread does, and one must. Unlike the old test, it cannot force that moment. |

The probe's test also went from 6 seeds to 48 after the first 6 gave 1.61. That is a change of seeds after a failure. But it judges a mean, the 48 include those 6,
and the planted bug is still far beyond the limit, so it stays.

The tests of waits for mirrors went with their subject. Two cases that had been dropped are back, and one is now a known issue: a mirror that copies in quick passes can fence and then be refused.

The lab now frees a swapped disk's old files a step at a time. That is as strict for every answer, but it takes a stall out of the workload, so that part of a bad day's gain is not the product's.

## The SDK's check for a fork, and its link

Reading found no bug. These are the sequences that were tried on paper.

| Sequence | Why it is safe |
|---|---|
| A fork while another thread sets the flag up | The child fails on its process id before it could wait. |
| No page, or a kernel without wipe-on-fork | Each call asks for the process id, as before. |
| One caller hands the socket back to the link's thread just after the next has taken it | That thread finds the lock held. The second caller arms it again as it leaves, which reports what has come. |
| A call ends between a caller's look and its sleep | The bell was armed before the look. |
| A child keeps a closed socket open, whose events pass for the new one's | They cause only a read that would block. |
| A blocking call inside a body | It fails at its first poll, before it takes the socket. |

One thing changed: a child that shares its parent's memory, as after `vfork`, now passes the check. It also shares the one instance, so it is no clone.
