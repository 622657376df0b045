# Pinning what a release stores and sends

## The problem

The binary formats have no field names. Swapping `index` and `term` in the replicated state still decoded, lost acked writes in a mesh
that release 0.2 had stored, and passed every test. The only fixtures were release 0.1's, which go through a frozen copy of the old types.

## The options

| Option | Why not, or why |
|---|---|
| Decode old bytes, encode them again and compare | Two swapped fields of one type pass, which is the very fault. |
| Compare a schema that is traced from the types | It fails on any hand-written encoding, even one that keeps the bytes, and level 3 needed several. We did not build it. |
| Only a whole stored mesh | It shows that a recovery works, but reaches few variants and no peer or admin message. |
| **Bytes beside the same value as JSON, by name** | A swap changes the JSON. A new field or variant does not. |

We kept the last two. Release 0.2's own types made the vectors, through a deserializer that gives every number and id another value. Of 20,000 values of
each type, it keeps the few that together show every variant and both sides of every option. That came to about 240 vectors.

Bytes are not all that must stay. During a rolling upgrade two releases apply the same entries, so they must make the same state of them. Three real
logs of that mesh are therefore kept record by record, with the state that 0.2 replays from each prefix. A freeze lasts milliseconds and we could not
cut the power inside one, but eight of those prefixes end inside one.

The swap now fails three tests, each of which names the field.

## What went wrong

The first two stored meshes had no move under way, though the script seemed to start one. Release 0.2's tools had refused it, once because the destination
was frozen and once for its lower floors, and the script took any failure for the timeout that it wanted. It now demands that exit code.

## Not pinned

A delegation's limits travel inside its list of signatures, and the made-up values never take that form. The stored mesh has such a key only as JSON.

## Release 0.6

Its `dev --recover` cannot found one cell while it recovers another. The founding reads the other cell's charter, waits for that cell, and then finds
the charter out of date. The script holds the founding up with a pipe. The date of a hello is signed but never decoded, so it has no vector.

## Release 0.7

It was pinned before its last commit, by its own code. `dev --recover` now founds a cell only after the others' recoveries, so the script needs no pipe.

The mesh of two cells came to 6 MB again, nearly all of it nodes' frames, which are padded to 4 KiB and sealed. Little in it was new, so only its decrypted logs are kept, as vectors.
The stored mesh has one cell, with stores and the new kinds of manifest and of entry in the register, and takes 0.6 MB.

The volume with segments was chosen from 800 lengths of one run of writes, by printing the list of runs of each: about one in fifty ends inside a merge. The database was made with the real sizes,
since the crate's own tests shrink a map, which is part of the format.

Four changes were planted, and each failed its new fixture: a seventh probe of the filter, another mark for a block's second place, two swapped kinds of inode, and another version of a store's manifests.
No older fixture noticed the first two.

A store's `checked` file has no fixture. One that cannot be read only makes the store hash its segments again.
