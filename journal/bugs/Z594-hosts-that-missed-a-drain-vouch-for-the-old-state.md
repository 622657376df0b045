# Hosts that missed a lost drain vouch for the old state

Status: open
Found by: a tester of the recovery fixes, on real processes

**How it shows.** It is [Z500](Z500-a-lost-drain-hid-lost-writes.md), where the two zones that were off start without the drain's export, and both stores with proof are away.
In 3 of 5 runs the old manifest booted, a deleted key was back, and a write was acked. With the export, none of 2 did. Release 0.7 has it too.

**Cause.** `show_later_groups` knows only its host's briefing or a later manifest. Nothing that the recovery signs says that the group was replaced.

**The fix to try.** Have a store vouch for a recovered head only if its export has the successor's charter, since any such export also has the plan. It has not been built.
Meanwhile the checklist says to give each host the export before its store starts.

**Test.** `known_issue_nor_does_one_whose_stores_have_not_heard_of_the_drain`
