# Fetches between stores

## The problem

A store fetched one file at a time, from one peer, and asked for each 512 KiB once the last had been synced. That gave 22 MB a second from 20 ms away, nothing at all over a slow link
([Z451](bugs/Z451-mending-is-slow-or-never-ends.md)), and a hostile zone's own speed if that was asked first ([Z452](bugs/Z452-one-zone-keeps-a-volume-from-booting.md)).

The rule is now that a fetch runs at the best peer's speed. No message has changed, so stores of 0.7 mend from new ones, and new ones from them. Both were run.

## The limit

A peer hangs up on a link that has over 8 MiB of reads out. So one link can bring 8 MiB in a round trip, which is 419 MB a second at 20 ms. More would need a new message, or a second link.
Linux by default also lets a connection send only about 4 MB in a round trip. We could not measure that, since the kernel had no `netem`, and a proxy made the delay.

## The options

| Question | Not chosen | Chosen |
|---|---|---|
| How many reads are out? | Always 8 MiB: over 16 Mbit/s, every other answer on the link would wait four seconds. | A window that grows from 128 KiB until answers take 250 ms longer than the quickest. A piece is a quarter of it. |
| When has a peer stalled? | Two seconds for each read ahead: with 128 reads out, a dead peer would keep some for minutes. | When it has answered no read for 2 s. That would let a trickle hold all 16 turns, so a fetch gives its turn back after 2 s. |
| How many files at once? | One: a volume of 1 GB had 120 files of mostly 2 to 14 MB, and each costs a round trip and three syncs. | Up to 14, from both peers. Volumes share that number, so that mending does not take all the writers. |
| How is a slow peer left? | Late pieces from a second zone: files are checked whole, so a liar could spoil each try without blame. A ranking alone: a peer can slow once it is chosen. | A race into separate drafts. The losers are paused and keep their drafts, in case the winner slows or has lied. |
| When is there a race? | Always: that halves the speed if the store's own link or disk is the limit. | If the file has a second or two to go and another link is idle, when the winner slows to a quarter, and after 16 to 64 heats of 250 ms or more. At once if a program waits for at most 16 MiB. |

## What failed

These ran in the testbed, whose clock is simulated.

- The first race began whenever half a second was left. One file of 64 MiB then missed 80% of a shared link of 1 Gbit/s. With one to two seconds it gets 86%, its start included.
- Over 1 Mbit/s that both peers shared, a first window of 256 KiB from one peer kept the other silent for 2 s. They were hung up on in turn, and each lost its draft, so the file never came.
  Longer heats did not help. A smaller first window, and drafts that outlast their links, together gave 78%. Counting the pause between races in heats took that past 80%.

## On real processes

A wiped store mended one stopped volume from 20 ms away, three times each. The machine was shared, with a load of 50 to 65 on 32 cores. We did not time the changes one by one, but the column for one peer shows what the second link gains.

| MB a second | Two peers | One peer | The limit |
|---|---|---|---|
| Release 0.7, on tmpfs | 19, 20 | | |
| On tmpfs | 386, 412, 446 | 310, 270, 293 | 419 for each link |
| Over 1 Gbit/s | 115, 114, 118 | 120, 119, 120 | 125 |
| Onto a shared real disk, 8 files at once, and a sync of the list of checked segments for each | 200, 233, 254 | 162, 238, 196 | `dd` with a sync for each 8 MiB: 208, 612, 439 |
| The same with 14 files, and shared syncs of that list, in a development build at a load of 100 | 227, 174, 260 | 216, 187, 253 | `dd`: 179, 307, 442 |

Others were using that disk, so its rows show neither what it allows, nor any gain from the last change.

The store takes about 2.4 s of CPU for each GB, which is one core at 400 MB a second. Decrypting and hashing are on its one thread for sockets, so that may be the next limit.
