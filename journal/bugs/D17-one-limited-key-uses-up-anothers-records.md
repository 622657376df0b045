# One limited key's boots used up every other limited key's records

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** With a limit of 32 records, one limited key booted 30 volumes, and another's first volume was `cell_full`.
At the default limit that takes 15,000,000 boots. Unlimited keys kept the last sixteenth, and no data was lost.

**Cause.** Only records that a key's orders add were charged to it. A claim names its key's serial and not the key, and
programs of earlier releases echo that `Caller` in every frame, so it cannot gain a field. Keys can share a serial.

**Fix.** From level 4 no limited key's session may create a record. The node that gets its hello, which names the key, holds the
welcome and submits `Command::Create`, which no frame may hold. The log gives the volume its empty record, if the key's boots would
then have added no more than they leave free (`state/shares.rs`). A record is created once, so copies of a hello are charged once, and
sessions that were put by create nothing. A volume that has a record needs no entry. The state remembers the last 256 launches that it
refused, so that it can tell them `cell_full` from its log. Programs need no change.

**Tests.** `one_limited_keys_boots_leave_records_for_another` in `crates/cli/tests/cluster/cells.rs`, and the last five in
`crates/mesh/tests/cell/limited_keys.rs`. The simulator races the new command with claims, moves and orders.
`a_limited_key_leaves_the_last_records_to_other_keys` had one key take all the room, and now raises the limit for its two boots.

**Cost.** A new command in submissions, and two fields of the state, all at level 4. A limited key's first boot of a volume takes one
more commit, at a voter. A lone limited key can boot half of the room, 7,500,000 volumes by default, where it had all. Its record is
made at the hello, so a boot that then fails, or a `verify`, leaves an empty one. Records from before level 4 are charged to nobody,
and a session that a node gave out below that level can still create its one volume. So P60 holds only from level 4, since older nodes could not apply
the entry. `known_issue_below_level_4_a_keys_boots_leave_records_to_other_limited_keys` shows it. `order volume-limit` makes room again.

**Ruled out, on paper.** Charging by serial or program name: keys share the first, and a thief picks the second. Counting
hellos at each node: hedged and replayed ones would be charged to honest keys many times, and a node that is cut off
reports none. Sending the welcome before the record exists: a program of 0.3 takes the first `unknown` for a full cell.

**Tried and dropped.** One count for a key's boots and orders. Its boots could then use up the share that a move into the cell
needs, and a move is refused only once its volume has left the other cell.

**Since 0.5.** [No node or tool runs with a cell below level 4](../oldest-release.md), so the open part and its test are gone. It is a hazard of the upgrade to 0.4.
