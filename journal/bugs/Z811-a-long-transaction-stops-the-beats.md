# A long transaction stops the beats

Status: fixed, and never released
Found by: a tester of the rule for takeovers

**How it showed.** With no fault, a standby deposed a Rust program whose transaction took 25 s, or 3 s after 19 s of idling.

**Cause.** [The rule for takeovers](../takeovers.md) made the beats' tick tell the volume to read its head, or to write. The tick did that on the beats'
own thread, which then waited for the lock that the transaction held.

**Fix.** The beats' thread never calls the volume. `StoreInbox::beat` only queues what is due, and the link's thread delivers it.

That thread also reads the stores' answers, and it does wait for a transaction. With a write under way, the owner would have taken its stores for
silent, ended its links, and so stopped beating. So while that thread has not caught up since the last beat, only beats go out, and no timer runs.

**Tests.** `no_transaction_holds_up_the_beats` and `nor_does_it_cost_the_links_whose_receipts_nobody_reads_meanwhile`, in the SDK.

**Cost.** The link's thread wakes once more for each beat at which something is due or awaited, so four times a second at most. There is no new thread.

**What is left.** An owner inside a transaction sends no [pulse](../pulses.md), so a partition at that time can depose it. The manual says so.
The fix of [Z880](Z880-a-long-transaction-keeps-its-owner-from-dialling-a-restarted-store.md) has since let the timers run.

**What its tester tried.** Its three cases pass, and so does a transaction of 25 s in which two stores restart before the owner's reading of its head is due. After that reading the owner dials no restarted store, and a standby deposes it (Z880).
