# How a restarted node comes back

## The problem

Raft assumes that a node remembers its votes and its log. Our nodes' hosts can hand back any older
disk, or start five copies of one. A voter that acks an entry, is wound back, and then votes for a
candidate without that entry loses a committed write. The simulator's planted bug `VoteFromOwnDisk` is this case.

## Options

| Option | Why not, or why |
|---|---|
| Trust the sealed log | A rolled-back disk looks healthy. This is the attack that the product exists to stop. |
| Keep the id, and ask a quorum what was forgotten | Acks sent before the crash can still complete a quorum that no longer holds the write, and two clones can both pass the check. Mending that takes incarnation vectors, which is a consensus protocol of our own. |
| Bigger quorums that tolerate a number of rollbacks | The number is a guess about the attacker. Every one of our hosts is hostile. |
| **Each launch is a new member** | Raft sees only crash-stop failures, and a clone is one more stranger. The price: a restarted node counts as failed until it is swapped in, and a restarted majority is final. |

We built only the last. The others fail on safety, so there was nothing to time.

## What fell out of it

- **No hard state on disk.** A member cannot outlive its memory, so terms and votes are never written and
  a vote costs no sync. Votes still queue behind earlier log writes, because the library asserts that a new
  leader's log is durable. Recovery does not need votes: a committed entry is on a majority's synced logs, and the log
  with the highest last term and index among a majority holds it.
- **Founding needs no protocol of its own.** Our first sketch had the founder that made the cell's key send
  a seed state to the others. But a founder is just a voter that has never voted, so it can start empty and take the
  leader's snapshot like any joiner. Genesis, recovery and rejoin share one path.
- **Who may speak Raft.** We first meant to accept Raft messages from members in our own roster. A lagging voter does not know
  the newest members, and would ignore a leader among them for ever. Checking seats and floors instead fails the same way, with a stale list. So each member
  shows a badge, derived from the cell's secret and its own id, on each attested link. Only admitted nodes can make one.
- **The leader keeps no plan.** Every 10 ms it derives one step (evict, admit, begin a swap, end it, hand over) from the applied roster.
  A leader that dies mid-swap leaves nothing to resume. Same-seat rejoin, spares, seat removal and resizing are one search for the
  cheapest set of voters that no zone dominates; with at most 16 seats, trying every set is cheap.
- **A swap's end is written down.** Recovery needs a majority of the last configuration *known* to be committed. If the commit of a swap's end
  were only in memory when the new member deleted its predecessor's log, a power cut would leave a configuration that wants a log that is gone.
  So each member syncs a small record when it applies a change, and old logs go only once every working voter has.
