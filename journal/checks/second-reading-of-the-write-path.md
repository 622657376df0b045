# A second reading of the write path, the log and the new tests

A model that wrote none of the code read the changes from 67a716b6 to ab172882, and scripted a few sequences on a release build of the latter.
**It found nothing that loses data or answers wrongly.** It found one delay, [U01](../bugs/U01-a-first-coordinator-that-drops-some-requests.md),
and one weak attack, [U02](../bugs/U02-the-attack-with-cloned-nodes-races-for-no-baton.md). It ran no test suite, power cut or cell with nodes of 0.4.

## Sequences tried on paper

| Sequence | Why it is safe |
|---|---|
| The voters change while a write or a read is held back from some | Votes are counted against both present sets when the round is decided. A late round of either kind is widened on a timer. |
| A late copy arrives after a freeze, a floor or a drain | It keeps its round's `settled`, so it is a slow message, which the rules allow. |
| A coordinator dies with late copies | A majority had synced before the ack. The other voters lack about 10 ms of writes. |
| A voter leaves with copies kept for it | No more are added, and they go at the next pause. |
| A host stretches the round trip | The estimate stops at 250 ms, and no safety rule reads it. |
| The power fails while a file is cut | Only a file with no name is cut, and only once what replaces it is durable. |
| A recovery or a resume needs a file that is being freed | Both open files by name, and the note names the new checkpoint before the old one goes. |
| The power fails in a frame that is written once | It takes the path that frames too large to double already took. |
| The disk changes after a launch has read its checkpoint | The copy in memory counts only if its hash is the baton's. That covers the files of records, and where the log goes on. |
| A node goes back to 0.4 | Its link's duty is forgotten when the link closes, so the relays near it use every voter. |
| The first coordinator freezes, or drops every request for a while | This one was run: no write waited over 15 ms. Dropping only some is U01. |

## Changed tests

| Test | Is it as strict as before? |
|---|---|
| A large round | Yes, for the new rule. That a heavy cell drops its copies now has only a unit test, which would miss a lost call of `count_stored`. |
| The flow | Yes for the rate, which is now exact. It no longer tests the threshold, which has moved to `Rounds::is_heavy`. |
| The relay's pace | Yes. The limits are the same. |
| Freeing | Yes for steps and links, and it adds a symbolic link. It no longer goes through `remove_gently`, so it would miss a freeing thread that never starts. |
| The signing key | Yes. The same commands run, and every assertion stays. |
| `park-clones` | Yes in effect. Launches start together on two seats in place of five, but neither version was seen to race (U02). It passed 63 of 63 runs. |

## Races in the new tests

Reading the new tests on real processes or clocks found no race that is likely to fail one run in fifty.
`the_thread_that_looks_counts_at_every_look` needs a `/proc/loadavg` that counts running threads, and would always fail in a sandbox that shows none.
Scripts of four of their sequences each passed 78 of 78 times: a takeover from a killed primary, a standby on a copy, a heedless stop, and the warning of a volume that was never opened.
