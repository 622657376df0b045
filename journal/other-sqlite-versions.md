# Databases from another SQLite

Release 0.7 replaced the mending that this page describes: see [setting indexes aside](setting-indexes-aside.md). The stamp, the digits and the images are as below.

## The problem

Up to release 0.4, C and Python used the system's SQLite, which is 3.40 on Debian 12. [The engine](sql-engine.md) has 3.55. The file's format is the same, but an index
stores what its writer computed. In the prototype, an index on a float's text that 3.40 had written found 69 of 5,000 rows under 3.55.

The first plan was `REINDEX EXPRESSIONS` at `connect`, in one transaction, if the file's header named another version. That has four faults:

- An index of over 60 MiB passes the limit on one transaction, so its database would never open.
- Any commit writes its own version into the header. So a rebuild in several transactions would look finished after the first, and so would a database that Python wrote and
  a Rust program of release 0.4 then touched.
- At `connect` the program has not defined its functions yet.
- It mends only indexes. A view, a `CHECK`, a generated column and an FTS table change their meaning too.

## Rebuilding in several transactions

| Option | Why not |
|---|---|
| Build a second index, which is appended and so has no limit, and drop the first | It needs room for both. A table of 100 MiB with an index of 80 MiB has none. |
| Empty the index, then send blocks that were free ahead of the commit | With pages under 4 KiB a block holds free and live pages. `auto_vacuum` moves live pages into the hole at the first commit. |
| A redo log in the volume | The same room as a second index. |
| Empty the index, and `UPDATE` the rows in batches | The inserts come in random order, so each batch rewrites most of the index. It also recomputes stored columns. |
| **Compare, and replace only the wrong entries** | Chosen |

These were reasoned, and only the last was built. SQLite can show an index's tree as an *imposter* table. Two `EXCEPT` queries between that and the table give the missing and the wrong entries.
They are replaced in the order of the new keys, with a commit after every 16 MiB of changed blocks. It needs no spare room, works with any page size, writes nothing if nothing differs,
and cannot fail on a `UNIQUE` index. A row's old and new entry change in one transaction, so a connection that lacks the index's function can still count through it.

The test mends an index of 72 MiB in which every entry is wrong, with a power cut halfway and four connections waiting.

## Who knows that it is done

A key of its own beside the blocks would outlive a commit by an older release, unless every commit rewrote it. So the engine uses the four bytes in which every SQLite writes its
version, and which none reads. Its commits put a stamp there: its own version and four flags. Any other SQLite's commit to the file removes the stamp.
A plain version number means "unchecked" even if it is ours.

The check runs before a connection's first statement, not at `connect`. Pragmas and `DROP INDEX` do not start it. An index whose function is missing waits for a connection that has it.

One case nearly made things worse than doing nothing. A program may define its own `lower`, on only some connections. One without it would "mend" the index by the built-in function, for good.
So the stamp also says that entries were replaced, and a connection with such a stand-in then checks that index again.

## Keeping the old digits

Since 3.52 a real number's text has 17 digits, not 15. That changes `x || ''`, comparisons with text columns, and the words that FTS makes of a number. No index check can mend those. SQLite still has
the count as a field of the connection, so the stamp keeps it for each database.

We first thought that was all. The fixture then failed FTS5's integrity check after a `DELETE`: FTS5 copies a value before it deletes its words, and the copy forgets its connection, so it had 17 digits
where the insert had 15. `build.rs` changes that one line of SQLite, and stops the build if it has moved.

## Images that leave the volume

We first let a serialized copy carry only the stamp, and that failed both ways. A commit by SQLite 3.40 to a file overwrote it, so a database of 17 digits came back with 15.
A commit to a copy in memory left it, so wrong entries came back as checked. An image now says both things itself, and `restore` takes the marks off.

| Where to keep the digits | Outlasts a commit and a backup | Outlasts `VACUUM` | |
|---|---|---|---|
| The stamp | No | No | |
| The header's reserved bytes | Yes | No | |
| `user_version`, `application_id`, or a table | Yes | Yes | They are the program's |
| **The suggested cache size, as a negative number** | Yes | Yes | Chosen. It is only a hint, SQLite never writes it negative, and the program's own value is kept inside it. |

The reserved bytes hold a digest of the rest instead, where being lost is safe: an image without the right one has its indexes checked.

## What else differs

| Between Debian's 3.40 and ours | What we do |
|---|---|
| Real numbers in JSON and `quote()` have up to 17 digits | Their indexes are mended. The changelog says so. |
| `LIKE` and `GLOB` never match a blob on Debian | Ours do, as rusqlite's did. The header does not say how its writer was built. Partial indexes are mended. |
| `DELETE ... LIMIT` and `UPDATE ... LIMIT` | The amalgamation's parser lacks them. No stored schema has one, since SQLite refuses them in triggers. |
| Double-quoted strings | Accepted, as by both earlier builds |
| `dbstat`, `soundex`, the math functions, FTS3's brackets, 250,000 parameters | Compiled in |
| `sqlite_stmt`, sessions, `fts3_tokenizer` | Absent. None can be part of a schema that release 0.4 accepted, but for a view of the first. |

The fixture `crates/sqlite/tests/release-0.4` has the keys that release 0.4's Python package stored with 3.40.1, and the answers that it got to 17 queries.

## Limits

- A stale stored generated column keeps its value until its row is updated, as on any upgrade of SQLite.
- If two rows have the same new key in a `UNIQUE` index, both stay, and `integrity_check` says so. [Queries avoid that index](bugs/K106-queries-used-an-index-that-was-not-mended.md).
- Going back to release 0.4 on 3.40 needs `REINDEX` by hand.
