# Changing the state with no halt

## The problem

Levels let a release add kinds of entry. They did not let it add a field to the state or change what an entry does. For
that, the contributors' page asked for a new log format, a frozen copy of the old rules, and an upgrade by halt and
recovery. The release after 0.2 needed five such changes, and had to upgrade one node at a time.

Postcard has no field names, and the state lies in the middle of a checkpoint. So a reader cannot tell an absent field
from the next value.

## Options

These were weighed by reasoning. Only the last was built.

| Option | Against |
|---|---|
| A new format, with a frozen copy of the old rules | It needs a halt. The copy for 0.1 is 600 lines, and this one would be larger. |
| A self-describing encoding for the state | 0.2 cannot read it, so both encodings would stay, and snapshots would grow. |
| Fields anywhere, each encoded only from its level on | A nested type must learn the level through a thread-local or a seeded deserializer. A field that is set too early is silently lost in a snapshot, which forks the cell. |
| One struct for each level, after the frozen fields (chosen) | A nested type cannot grow, so additions are side tables. |

The level is itself a frozen field, so a reader knows whether additions follow. The struct is an `Option` that is `None`
below its level. Code therefore cannot write to it early, and must say what happens at the old level. Each level's
struct is a byte string of its own, so that a release can decode a later state far enough to name its level.

The tips in a checkpoint have no level beside them. Their list of shards is never empty, so an empty list announces the
later form.

## How it is checked

The fixtures of 0.2 hold the state after each record of a log, and today's code must make the same bytes of them. A
cluster test upgrades a cell of the real 0.2 binary under load. Cell tests run nodes at both levels, and a node that is
sent anything above its level says so.
