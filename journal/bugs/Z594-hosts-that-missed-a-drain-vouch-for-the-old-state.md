# Hosts that missed a lost drain vouch for the old state

Status: fixed
Found by: a tester of the recovery fixes, on real processes

**How it shows.** It is [Z500](Z500-a-lost-drain-hid-lost-writes.md), where the two zones that were off start without the drain's export, and both stores with proof are away.
In 3 of 5 runs the old manifest booted, a deleted key was back, and a write was acked. With the export, none of 2 did. Release 0.7 has it too.

**Cause.** `show_later_groups` knows only its host's briefing or a later manifest. Nothing that the recovery signs says that the group was replaced.

**Fix.** A store that has met a recovered cell which its host's export does not list tells each boot so. Any export with the successor's charter also has the plan of stores, so only such a store can have missed a drain.
Two zones vouch for a recovered head only if one of their stores has the new export. Otherwise the boot needs every store of all three, since a drain changes one zone, and the other two include one of any two that took a write.
A boot or a running program that waits goes on as soon as the export arrives.

| Weighed and not built | Why not |
|---|---|
| A store with an old export vouches for nothing | Every program with copies would wait for the export after every recovery, though all its stores answer. |
| Every store of the two zones needs the export | One honest store's word is enough, and a hostile zone among the two can hide its own proof anyway. |
| The recovery signs the plan of stores | It changes the charter and the cell's state, for what the export already carries. |

It rests on the export: a mesh directory that has not been merged with the one that drained knows of no drain. Stores of release 0.7 say nothing, and count as before.

**Test.** `nor_does_one_whose_stores_have_not_heard_of_the_drain`, with the planted bug `DrainedZoneCountsAsWhole`, and `an_owner_carries_on_with_old_exports_in_three_zones_or_once_one_of_two_has_the_new`.

**Cost.** After a recovery, while any store of a group is away, its volumes wait until a host of the two whole zones has the export. The runbook gives it to every host straight away. `stores safe-to-stop` assumes that they have it.

**What its tester tried.** Its script passed in one run. With a zone off and the export 36 s late, a running owner waited and then carried on, and a boot was `unavailable` until the export came, though its error does not name the export.
