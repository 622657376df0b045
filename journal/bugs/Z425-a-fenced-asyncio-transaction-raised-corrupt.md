# A fenced asyncio transaction raised a false `corrupt`

Status: fixed
Found by: a tester of the clients

**How it showed.** A successor's merges removed the old segments. The old owner's `aio.Volume.transact` on a cold key raised `corrupt`, where the blocking call gave `fenced`.

**Cause.** A holding queue reports a refusal at once. Every refusal but `too_large` counted as safe to report, and a failed read is one.

**Fix.** `RefusalReason` lists those that may leave unconfirmed. Any other waits for the mesh, in the method itself. That covers C's holding queues and conditional batches too.

**Test.** `such_a_caller_is_told_of_a_successor_and_not_of_the_files_that_it_has_removed`

**Cost.** A transaction whose read has failed blocks the event loop for one round.

**Rejected, on paper.** Giving the error to the awaiting task would let a later success pass for this write's ack. A neutral error at once would not tell a program that it is fenced.

**What its tester tried.** Its script passes. A fenced owner also got `fenced` from a conditional batch, a scan in a body, a body that swallows or wraps the failed read, and both forms of `usage`.
