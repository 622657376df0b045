# A first coordinator that drops some requests delays more writes than one that stops

Status: fixed
Found by: the [second reading](../checks/second-reading-of-the-write-path.md) of ab172882

**How it showed.** One gateway served 40 or 60 agents, each with one program that wrote about 45 times a second. A tap before the node with the first place
dropped a share of its requests at random, and passed all else. For comparison, the taps hid every duty, so that the gateway took equal turns.
Each figure is the longest wait in 6 s, in ms, on a machine that had other work. No write failed.

| The node | Equal turns | Few coordinators |
|---|---|---|
| Sound | 9 | 7 |
| Frozen | 16 | 15 |
| Drops 10% | 117 | 403 |
| Drops 20%, four times | 16, 15, 14, 402 | 402, 1,096, 245, 78 |
| Drops 35% | 16 | 406 |
| Drops 60% | 9 | 13 |

In the seven runs with drops, 66 and 252 of about 100,000 writes waited over 50 ms. So few coordinators did not cause this, but they make it worse.
With 12 agents, no write waited over 23 ms.

**Cause, from reading.** A node that answers later requests is never ejected. Each host learns for itself to avoid it, from a copy that wins, and at first for only 50 ms.
Those copies have the lowest claim on the hedge budget. Once that is spent, a dropped request must wait, and its host learns nothing.
With one coordinator, every host's requests go back to that node whenever its spell ends.

**Fix.** When copies of three clients' overtaken requests win against one node within a second, the relay ranks that node as `Preference::Slow` for 3 s.
One host is not enough, since it could then steer the others' load. The rank counts only while the other near nodes can carry the cell's load.

**Test.** `a_first_coordinator_that_drops_some_requests_is_passed_over_until_it_mends`, in `crates/host/tests/relay/coordinators.rs`.

With the fix and 40 agents, the same tap gave longest waits of 50, 22 and 28 ms when it dropped 10%, 20% and 35%.
