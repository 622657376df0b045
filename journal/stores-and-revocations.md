# Stores and revoked hosts

**The problem.** Whoever has a revoked machine's secrets could still pose as its store or its programs, and so [read its group's volumes and give receipts](bugs/Z412-a-revoked-host-read-volumes-and-its-receipts-counted.md).

## How a store learns

| Option | Why not |
|---|---|
| From its host's export alone | Nothing happens until the operator publishes. It is kept beside the chosen way, for a store that starts while the cell is away. |
| In every answer of the cell | Stores of 0.7 could not read those. |
| A new command, at a new level | A store cannot see the cell's level, and a node of 0.7 takes an unknown command for a forgery. |
| Ask about each peer | That is five to ten readings where one does. |
| **Read the head of a reserved id, which new nodes answer with a page of the list** | Chosen. It changes no state and no message between nodes, so it needs no level, and an old node calls the volume unknown. |

That gives a volume's id a second meaning, which one type keeps to itself. A checksum of the list spares all pages but the first.

## How its receipts stop counting

| Option | Why not |
|---|---|
| The revoked store stops by itself | It does now, but a thief's would not. |
| Each advance names its two stores, and the cell checks them | It changes the frame and the log entry of every write, and a program of 0.7 would still do without. |
| Each program asks the cell | That is a reading for each of 40,000 programs, and its host can withhold the answer. |
| Stores tell the program | A hostile store could then shut out the sound ones, and programs of 0.7 hang up on a new message. |
| **A sound store gives its receipt only once another sound zone has the state** | Chosen. Any two zones' receipts include a sound one, which now stands for two. Programs need no change. |

The question between stores is the one that a leaving store asks, with a bit in its id. A store of 0.7 ignores the bit and gives a true answer, after a look at its disk.
`Locate` was too little, since it says nothing of the segments.

Stores still fetch from a revoked peer. Its bytes are checked by hash, and it may have the last copy of a write.

**What is left.** Thieves in two zones can give both receipts, which is beyond the promise of copies. A store of 0.7 learns nothing, and nor does one whose own host keeps the cell from it.
A write in the second after the order can still rest on the revoked store, as one just before it could, and the third zone then copies it as usual.
