# A refused boot fences a large volume's owner

Status: fixed
Found by: the simulator's seeds with spills, in 13 of 8,000

**How it showed.** A boot fenced a busy owner, and was then refused for its disk.

**Causes.** We read the trace of each seed. One was the product's fault, and twelve were the checker's.

| Seeds | What happened | Whose fault |
|---|---|---|
| 7204 | The boot found a segment missing that it had hashed a moment before. It took that for the work of a merge, and fenced. | The product's |
| 1694, 2112, 3733, 5484, 6018, 6030, 6186, 6853 | The host damaged a segment after the boot's last check, mostly with the fence already sent. | The checker's |
| 4255, 4576 | The host damaged a segment that the owner had made since the head which the boot checked. No acked record gave its hash yet. | The checker's |
| 45, 6501 | A standby's host showed it damaged or old files after the fence. | The checker's |

No boot can check its disk and fence in one step, so the twelve cannot be prevented. The history's checker does not see when a disk was spoilt.

**Fix.** A boot no longer guesses why a segment has gone. Such a look earns no fence until a later head has dropped every segment that it lacked. The look that shows this
checks no segment itself, unless it is to end in a claim, since a busy owner could make every check lack one. That costs a takeover from a busy merger one more round trip.

**The checker.** The simulator has a new check of its own, `audit/fences.rs`. A fence is a violation if a segment of the boot's last check was damaged then, and both the last head that it sought and the head that it stopped still list that one. So is a fence two looks after the last check.
That holds even if the host mends the segment and the boot goes on to serve, which the history passed. The history's violation is excused only if the boot that sent the fence was refused for
a segment that was sound or unlisted at that check, or was shown untrue files after the fence. In seeds that have only clones and damaged segments, the old rule is caught in 26 of 400, and the new one passes 800.

**Tests.** `a_boot_that_has_found_a_segment_gone_fences_nobody_unless_a_merge_has_replaced_it`, and in the simulator `a_fence_beside_a_segment_that_has_vanished_is_caught`
