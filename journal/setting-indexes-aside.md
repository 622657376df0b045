# Setting another SQLite's indexes aside

## The problem

Releases 0.5 and 0.6 [mended a foreign index entry by entry](other-sqlite-versions.md). That never failed on a `UNIQUE` index, and so made indexes with duplicates, which SQLite's code
assumes cannot exist. Queries had to avoid them, and writes still used them. Seven patches to SQLite did that place by place, and testers kept finding the next place: `DISTINCT` (X114), a deletion by
key (X160, X190), a rename (X163), and at last the bulk copy and foreign keys ([Z6](bugs/Z6-a-copied-table-inherited-an-avoided-index.md)). The mechanism had 19 bugs.

## Keeping statements off an index

| Option | Why not |
|---|---|
| Patch two more places | Nothing says that they are the last. |
| Refuse every statement but `DROP INDEX` | Stored rows could not be read. |
| Refuse in the one opcode that opens a cursor | Safe, but the planner would still choose the index, so plain reads would fail. |
| Leave the index out of the connection's schema | `DROP INDEX` would not find it, `DROP TABLE` would leak its pages, and `auto_vacuum` would lose track of its root. |
| **Give it a `WHERE` that nothing implies and no write can compile** | Chosen |

These were reasoned, and only the last was built. SQLite must already keep every query, foreign key and bulk copy off a partial index whose condition is not known to hold, and must evaluate that
condition before it changes an entry. The mark is a `RAISE`, which SQLite's comparison takes for different from every expression, itself included. One patch puts the marks on wherever the schema is read,
one refuses to compile them, and one keeps them out of `PRAGMA index_list`. A connection starts with every computed index marked.

The refusal comes as the statement is compiled. An error at run time would have been simpler, but a statement that changes one row may have no statement journal.

Three statements handle an index whole, and the authorizer takes those. `ANALYZE` skips the table. `VACUUM` is refused: it would insert the rows anew, and `ON CONFLICT IGNORE` would drop one.
`ALTER TABLE` is refused beside a constraint's index, whose name would change. Only `integrity_check` reads a marked index, to say what is wrong with it.

Since no statement can change or outdate an unchecked index, a verdict from any snapshot stays true. So the comparison takes no lock, and a connection that learns of a rebuild late is merely slower.

**Writes that skip the index** would have let users delete a duplicate in place. We rejected that. The deleted row would stay in the index, against `secure_delete`, and a backup would have entries without rows.
The cost is that a table with such an index can only be read until the index is dropped.

## Rebuilding

`REINDEX` alone would rewrite sound indexes, which are nearly all, and set them aside on a full volume. So a read-only program first computes and sorts the entries with `REINDEX`'s own code generator,
and walks the stored tree beside them. It parses no SQL and calls no function by name, which is where X561 came from.

A rebuild is one transaction. In place it needs no spare room, but may overwrite only 60 MiB.

| For a larger index | |
|---|---|
| Empty it, commit, and fill it | Needs no room, but a crash or a full volume leaves an empty index, which a backup would carry to a SQLite that trusts it. |
| **Fill a new tree, then free the old one** | Chosen. Appended and freed pages do not count towards the limit. It needs room for both. |

So a table of 100 MiB with a wrong index of 80 MiB, which 0.6 mended, now needs `DROP INDEX` and `CREATE INDEX` by hand. So does a large one under `auto_vacuum = FULL`, which moves the new tree into the hole.
On real processes, an index of 72,000 entries of 900 bytes was set aside in that mode, and rebuilt with `auto_vacuum` off or incremental, and with pages of 1 KiB.

## A full disk

A write that fills the host's disk ends the instance, and a rebuild is a write that the program has not asked for ([Z30](bugs/Z30-a-query-on-a-full-disk-ended-the-instance.md)).

| Option | Why not |
|---|---|
| Rebuild only when a write needs the index | A program that only reads would scan for ever, and a write inside a transaction comes too late. |
| Let a failed append be taken back | The state in memory and the counters have already moved on. That is a new protocol. |
| Reserve the room with `fallocate` | It would see quotas, but the log could not use the reserved blocks, and meanwhile others would lack them. |
| Estimate the new index from the old | The new one can be any size. |
| **Ask the disk once, and count what the rebuild writes** | Chosen |

Any write may start a checkpoint, so the rebuild may write half of what is free beyond one copy of the data. The write that would pass that is refused before the volume
takes it, and the index stays set aside. A host that lies about its room can only stop the program, which it always can.

## FTS tables

An FTS table has no `WHERE` to mark ([Z31](bugs/Z31-an-fts-table-answered-from-its-old-words.md)). It is in the same list of what is unchecked, and FTS asks that list where it looks a word up:
one place in FTS5 and two in FTS3. Denying reads of its shadow tables would have needed no patch, but FTS5 reads them for a plain scan too. Writes are refused as they are compiled. With external
content, a table is rebuilt only if it is sound by the other digits, so one write would hide that it is wrong.

A search is refused as it runs, since `fts5vocab` finds its table only then. So a write that reads an FTS table gets a statement journal, and a query that is repeated after a rebuild first drops its rows.

## What 0.5 and 0.6 stored

A stamp that says "mended" may hide duplicates, so it now counts as unchecked, and rebuilds have a new flag. We first meant to distrust every older stamp. That would have called the program's functions on every
database of 0.6 at its first statement, and set sound indexes aside on connections without them. The fixtures in `crates/sqlite/tests/repaired-by-0.6` are what 0.6 really left.

## Wrong guesses

- We took `io` for a refusal, like `too_large`. It ends the instance, so on a full disk the first query of each launch died in its rebuild, as it did in 0.6. `serialize` and `DROP INDEX` therefore start no check.
- We left FTS tables out. With no room for its rebuild, one went on answering from its old words.
- We thought X593 was only our own use of `format()`. FTS5 calls `count()` by name too.
- An index's name first stayed set aside until its transaction ended, so a migration could not drop it, create it again and write.

## Tests

The old test of a crash counted the blocks that were mended when the disk failed, which depended on how many writes were in flight. Its successor cuts the power before the new index can have been written,
and asks for the old file byte for byte. The tests of avoided indexes became `crates/sqlite/tests/sealed/set_aside.rs`. Its first test also destroys the index's root page, so that any statement that opened it would fail.

## Limits

A quota that `fstatvfs` does not show, or another writer on the same disk, can still end the instance in a rebuild. An FTS table whose content table is gone keeps its words, as a contentless one does.
