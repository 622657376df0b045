# A long transaction keeps its owner from dialling a restarted store

Status: open
Found by: a tester of the fix for [Z811](Z811-a-long-transaction-stops-the-beats.md)

**How it shows.** A Rust program idled for 18 s, and then ran a transaction of 25 s. Two homes' stores restarted meanwhile, one after the other. The standby
took over 4 s after the second, and the transaction ended `fenced`, in three runs of three. Nothing was lost. Release 0.7 passed that case.
A transaction of 17 s that began straight after a write failed too, in two runs of two. Both cases passed with no restart.

**Cause.** The link's thread serves the stores' sockets, and also brings the volume its inputs, for which it waits for the transaction's lock. Nobody then
sees a link end or dials again, so the beats go into dead sockets. In the first case that input is the idle owner's reading of its head, which is new
since 0.7. In the second it is the tick or the alarm that follows a write. By the code, the check of files each minute does the same, in 0.7 too.

**Why it stays.** It was found too late for a tester to try a fix. Three were read through, and none has been built:

- **Only try the lock for the reading and the check of files.** That is small, but leaves the second case. Ticks, alarms, the mesh's replies and the
  stores' receipts all wait for the same lock on the same thread.
- **Leave every input to whoever releases the lock.** That changes the path of every write, and the order of inputs. And a second caller that blocks
  reads the sockets in that thread's place, so it can hold them while it waits for the lock.
- **Give the stores' main links a reader that never calls the volume.** That is whole, but costs a wake-up for each write, unless that reader steps in
  only while the other is held up. It looks the most promising.

**Test.** `known_issue_an_owner_dials_a_restarted_store_during_a_transaction`, in the SDK, shows the first case. `an_idle_owner_dials_a_restarted_store` is its control.

**What its tester tried.** No fix landed, so nothing was tried.
