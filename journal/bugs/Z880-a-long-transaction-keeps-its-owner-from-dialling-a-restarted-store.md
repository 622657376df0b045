# A long transaction keeps its owner from dialling a restarted store

Status: fixed, and never released
Found by: a tester of the fix for [Z811](Z811-a-long-transaction-stops-the-beats.md)

**How it shows.** A Rust program idled for 18 s, and then ran a transaction of 25 s. Two homes' stores restarted meanwhile, one after the other. The standby
took over 4 s after the second, and the transaction ended `fenced`, in three runs of three. Nothing was lost. Release 0.7 passed that case.
A transaction of 17 s that began straight after a write failed too, in two runs of two. Both cases passed with no restart.

**Cause.** The link's thread serves the stores' sockets, and also brings the volume its inputs, for which it waits for the transaction's lock. Nobody then
sees a link end or dials again, so the beats go into dead sockets. In the first case that input is the idle owner's reading of its head, which is new
since 0.7. In the second it is the tick or the alarm that follows a write. By the code, the check of files each minute does the same, in 0.7 too.

**Fix.** If the volume is held at a beat, the beats' thread reads the stores' sockets itself, and leaves what is due to the volume in a queue. Other
readers now also hand over all of a read before they wait for the volume, so no link's messages change places. The timers run throughout a
transaction, and Z811's rule that stopped them is gone.

**Tests.** `an_owner_dials_a_restarted_store_during_a_transaction`, in the SDK, and `a_link_is_greeted_and_seen_to_end_with_no_event` for the sockets. The
first has a network of its own, which had to learn the new `StoreInbox::beat`. Both of the tester's scripts pass on real sockets.

**Cost.** Up to six reads of a socket for each beat that finds the volume held, and one more lock for each event of a store's socket. A bulk link
whose thread waits for a transaction of over 4 s may be dialled again.

**What was left.** Only trying the lock leaves ticks and replies, which wait on the same thread. Leaving every input to whoever releases the lock
changes the path of every write.

**What its tester tried.** Stores were killed, paused and cut off in turn during transactions of 15 to 24 s, also while these read a large volume or another thread wrote, and the owner kept its volume. A transaction that begins during an outage of the cell loses it (Z1024).
