# Passes over a store's volumes

## The problem

A store often has something for all its volumes to do: look at their files, notice a peer, offer themselves, call spares, or be counted. Each such pass was a plain loop, and one of them was
started by each failure that it found. So a lost disk hung a store of 8,000 volumes for minutes. The one pass that had a limit began again each minute, and never reached its end
([Z450](bugs/Z450-stores-with-thousands-of-volumes-stall.md)).

## The options

| Option | Verdict |
|---|---|
| Start the look at most once a second | It ends the square, but 20,000 looks and openings still enter the disk's queue at once, ahead of every append. |
| Call spares by offers | Stores of 0.7 would not understand it. |
| A cursor that a trigger puts back to the start | A flapping peer keeps it from the last volumes. |
| A cursor that goes round to where the trigger found it | It saves half a lap, and needs a second position. |
| **A cursor, and a flag for one more lap** | Chosen. Every volume is visited after each trigger, within two laps. |

A step takes 256 volumes, and pauses for a time that is in proportion to them. So a small store still does the whole pass at once.

| Pass | Volumes a second | Also |
|---|---|---|
| Starting, peers, revocations | 20,000 | A volume that hears anything before the pass comes drops its revoked launches first. |
| Offers, and calls for spares | 20,000 for each peer | Each step ends with an offer, and the next waits for its answer. Stores of 0.7 answer every offer too. |
| The census | 5,000 | At 20,000 an idle store of as many volumes took 13 to 19% of a core. |
| Looks, and readings of heads | 2,000 | Directories that nobody waits for are opened sixteen at a time. |

One loop is left. A store that starts verifies all its labels before it answers, since it would otherwise tell tools that it has nothing of a volume, and give away room that is taken.
With 20,000 volumes a count waited up to 3.2 s for that.

## 20,000 volumes in one group

Six real stores kept them on tmpfs. One program wrote fifty times a second, and `volume copies` asked all stores five times a second. The machine's 32 cores had a load of 50 to 135 from other work, so these times are upper bounds.

| Event | Run | Done after | Longest write | Longest count | Failed |
|---|---|---|---|---|---|
| None, for 16 s | 1, 2 | | 16 ms, 246 | 37 ms, 276 | None |
| A running store loses its 10,000 copies | 1, 2 | 11 s, 20 | 196 ms, 242 | 231 ms, 258 | None |
| A zone is killed, and four stores come to hold all 20,000 | 1, 2 | 46 s, 46, of which 30 are the wait for a silent home | 178 ms, 282 | 1.3 s, 1.2 | None |

The first run was a release build. Its 11 s are from the files' times, since the script waited for one log too many. The second was a development build, and its 20 s include the age of the metrics.
A count waits up to a second for a copy that is mending. A store took at most 365 MiB.

A restarted store counted all 20,000 as whole after 46 and 58 s, at loads of 135 and 150. In a group of three with no other callers it took 12 s: 3 for the labels, 1 for the
directories, and 8 in which it read 3,000 heads a second. We did not find out which of those grew in the slower runs.
