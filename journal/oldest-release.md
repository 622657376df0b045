# The oldest release that may run beside this one

## The problem

Release 0.4 ran beside 0.1, 0.2 and 0.3. That kept nine known issues open, none of which new code could fix, since each needed an old node,
tool or relay to behave. It also kept a second path through elections, snapshots, listings and moves, and CI built three old releases.

## What went, and what stays

Code that only lets an old process run is gone. Code that reads what one stored stays. The line is not always where it looks:

| Code | Fate | Why |
|---|---|---|
| A branch on the level where an entry is applied | Stays | A recovery replays logs of that level. |
| A branch on the level where a message is sent, or a voter is judged | Gone | No member is below level 4. |
| The same test, `has_peer_help`, on a member that has no state yet | Stays, as `is_blank` | A blank state has level 0, so the old test had two meanings. |
| Every variant of every message | Stays | Their numbers are the layout that 0.4 sends. |
| Snapshots of a bare file that changes under the loader | Stay | They were built for owners of 0.3, which lock no log, and were deleted for that reason. Then `a_takeover_ends_on_a_whole_copy_that_always_lags` failed: a mirror that rewrites its files in place needs them too. No line of them is for 0.3 alone. |

The tests of the first row still play cells at levels 1 to 3, which no real node can now be part of.

## A cell of 0.4 at level 3

Release 0.4 founds a cell at level 3, and a seat with no node holds it there. These were weighed for a new node that meets one:

| Option | Against |
|---|---|
| Exit | Its supervisor would launch it again for ever, and `status` would show only a dead seat. |
| Ask to join only after hearing a high enough level | Every rejoin waits for one more exchange of heartbeats. |
| Join, and refuse the snapshot | The cell would admit and evict it without end. |
| Ask at once, take no admission from a peer below level 4, and say level 0 once it knows (chosen) | The leader may admit it once. It evicts it like any silent learner. |

The first version took an admission unless some peer had been heard at a low level. A founder can get its admission before the first
heartbeat that shows the state, so the sender's own level must be known.

The tools refuse where they send an order or read a list, and not in the review that every command starts with. Several callers take a
failed review for a cell that is down, and a recovery must never take a serving cell for that. `order permit` is the first step of the
upgrade's loop, so the loop ends before it stops a node.

## Where a founding and a recovery start

At level 4, or the logs' level if that is higher. Starting at 5 would give level 5's rules from the first entry, but an offer does not say
what its node reads, and a founder of 0.4 would be shut out in the middle of an outage. The cell rises as soon as its founders have been
heard. A recovery that leaves a seat empty stays at 4 until that seat is filled or removed, and `status` says so. Later,
[a founding with one image](bugs/K102-a-log-below-level-5-can-lose-an-acked-frame.md) came to start at that image's level.

## Several cells

Cells of 0.3 create any name that is signed. Release 0.4's `cell install` ends that, and trusts the register of the directory that it runs
in. Today's `cell install` must do the same for a lone cell that gets its second, where it is safe, since a name has had one birthplace.
So the tools tell the two apart by the files that 0.4 writes at a founding, and refuse the first kind.

The old command leaves no trace in the directory, since a floor of 0 is not recorded. So the cell is asked. Passing over a cell that is
down would leave the hole open, and asking every time would end signing with no network. The first good answer is therefore noted in a file.

A node's manifest is refused too, so that the operator learns of the step before any node is replaced. That passes while a cell is down,
since a recovery needs the manifest and the old command needs every cell.

No tool can refuse in a directory so old that it knows of one cell only, if no cell has been told of the other. That is a hazard of the upgrade to 0.4.

## A run through three releases

The tests play a mesh of 0.3 with 0.4's binaries, so the real ones were run once by hand, at 18edf239. Release 0.3 founded two cells. Today's
tools refused a permit, and a new node stayed out. On 0.4's nodes, three kinds of manifest were refused until 0.4's `cell install` had run, and
program manifests were then signed. Both cells then went to level 5 under 0.4's benchmark, with 100 programs. All 67,609 recorded calls succeeded, and `tallyguard check`
found no violation.

## Release 0.6 becomes the oldest

The choice of one voter for a seat under a supervisor of 0.5 went, with the supervisor's checks for nodes of 0.4 and 0.5, and the build of 0.5 in CI. The tests of a rolling upgrade now start from 0.6.

Levels 4 and 5 stay, since a cell of 0.6 is at one of them while a seat has no node, or after it has recovered old logs. A few tests still run 0.4, because only it writes a record of left disks, a log with trailers,
or several cells with no tags. Those tests now restart the host's platform on this release before they launch with it, since the client no longer asks whether a platform is older than 0.5.
