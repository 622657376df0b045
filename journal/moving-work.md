# Work that is moving

## The problem

Four bugs had one root. Something gave up on work that was slow, though it was getting further.

| Bug | Who gave up | On what |
|---|---|---|
| [Z443](bugs/Z443-a-burst-of-large-writes-stops-a-hosts-volumes.md) | A store, whose share for one machine was full | The links whose pieces of 1 MiB had nearly arrived |
| [Z444](bugs/Z444-a-standby-deposes-a-well-owner.md) | The stores, and then a standby | An owner whose beats waited behind 4 MiB of its own appends |
| [Z640](bugs/Z640-a-slow-rewrite-counts-as-stalled.md) | An owner after a recovery | A rewrite of which no whole append had ended within the timeout |
| [Z632](bugs/Z632-a-close-gives-up-on-a-slow-disk.md) | A close | A disk that needed longer than the timeout to read the logs |

## The rule

**Work goes in steps that are small enough to be seen, and only work that has stood still is given up.**

- An owner cuts each append on its main link into pieces of 16 KiB, with a beat after each. One that may not beat sends a single piece ahead, so that its beats
  wait behind nothing once it may. A bulk link has no beats, and gets pieces of 1 MiB while its store is quick.
- A store gathers such pieces until the append ends, or it has 1 MiB, or a second has passed. It then syncs them together.
- A message or an answer of over 64 KiB gets its room in its machine's 128 MiB before it is begun. Links take turns for that room. A read that waits holds up
  nothing else on its link. A store drops a link only if that has stood still for 10 s while its machine is short of room.
- A rewrite's timeout starts again when a store gets further than it had ever been, and a close's when its disk gets further.

No message is new, so programs and stores of release 0.7 work beside these.

## The options

| Option | Why |
|---|---|
| Count an append as a sign of life | An owner withholds its beats on purpose, and a store does not know its timeout. Not built. |
| A link of its own for beats | It doubles the sockets and handshakes, and its beats would say nothing of the link that carries the writes. Not built. |
| Let beats pass the appends in the program, with `TCP_NOTSENT_LOWAT` | The first beat still waits behind about 64 KiB, which is over a second in the burst below. Some thread must also wake for each 32 KiB. Not built. |
| Stop reading a full machine's emptiest links | That starves the beats of well owners. Not built. |
| **Small pieces with beats between them, and room before reading** | Chosen. |
| **Reno on the main links** | Chosen. The machine's default was BBR, which overran the link's queue. See the table. |

## What each part gains

The machine was busy with other work. In the burst, 600 programs each put 1 MB over one link of 500 Mbit/s, which needs 20 s with TCP's headers. In the other test, 150 owners with
standbys each put 1 MB over 1 Gbit/s. Each figure is one run.

| Build | The burst ends after | The link carried | New connections | Owners deposed, of 150 |
|---|---|---|---|---|
| Release 0.7, as its tester found | Never | 6,300 MB in 100 s | 18,777 | 25 to 57 |
| Small pieces | 26 s | 1,441 MB | 935 | 1 |
| And Reno | 22 s | 1,401 MB | 542 | 0, 0, 0 |
| And turns for room, and the fix of Z720 | 21 s | 1,332 MB | 282 | 0 |
| Programs of 0.7, with turns for room alone | 23 s | 1,412 MB | 1,525 | Not run |

The new connections are the programs' own. Their kernel ends a link that has taken no byte for 3 s, which a few lost packets in a row bring about. A program of 0.7 also
does so while it waits for room.

With 300 programs on 100 Mbit/s, which needs 48 s, the burst ended after 51 s in two runs. A third [left one volume stuck](bugs/Z720-a-redial-in-the-middle-of-a-record-stops-a-volume.md),
since a store forgot the start of a record that was sent again. The simulator had not shown that, as its pieces all came at once.

Our first fix of that bug put off every reading of an overwritten log until the record's end. A test showed that the store then went on believing in a whole record whose bytes were gone. So only an unfinished record waits.

## What it costs

These are one store's synced writes for each put of a lone caller, and for a load of 300 MB through SQL.

| Program and stores | 20 KB | 100 KB | 1 MB | The load |
|---|---|---|---|---|
| Both of release 0.7 | 0.98 | 1.01 | 1.70 | 1,113 |
| Both new | 1.01 | 1.02 | 1.70 | 1,117 |
| A new program, with stores of 0.7 | 1.97 | 2.23 | 3.70 | 1,298 |

So upgrade the stores first.

These are three runs of each in turn, on a quiet machine of 32 cores with no limit on the links. The new build also has this release's other changes, such as its rule for room.

| Build | A put of 20 KB, median ms | 100 KB | 1 MB | The load, s | One store's CPU for it, s |
|---|---|---|---|---|---|
| Release 0.7 | 1.83, 1.54, 1.80 | 2.78, 2.47, 2.83 | 16.8, 15.3, 17.3 | 3.40, 3.22, 3.39 | 1.81, 1.66, 1.78 |
| New | 1.75, 1.70, 1.73 | 2.96, 2.68, 2.67 | 16.4, 15.0, 14.4 | 3.86, 3.89, 3.84 | 1.99, 2.02, 2.12 |

So puts are as quick as before, and the load takes 15% longer. We did not find out how much of that is the pieces'.

## What is left

- A link that breaks begins its record again. To go on from where the store was, the owner would have to know that the store has kept its disk.
- A boot counts progress in pieces of 512 KiB, so it needs about 50 KB a second.
- A program of 0.7 still has its beats behind its appends.
