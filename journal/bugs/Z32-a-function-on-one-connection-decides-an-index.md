# A function that one connection replaces decides an index for all

Status: fixed

Found by: a tester of release 0.7.

**How it showed.** Another SQLite's database had a sound index on `upper(v)`. One connection replaced `upper` and ran a query, which rebuilt the index. A second connection, with the built-in
`upper`, then missed the row `é`. On a plain file it is the first connection that misses it.

**Cause.** An index holds the results of one function, and nothing in the file says which. A program that replaces `upper` everywhere needs just this rebuild after a plain SQLite has edited its backup.

**Fix.** A verdict on an index now holds only for the functions that gave it. Where stand-ins are involved, an index that differs is set aside for that connection, and no lone query rebuilds it. A statement that needs it does:
a `BEGIN`, a write, `REINDEX` or `INDEXED BY`. That commit outdates every other connection's review, and a new bit of the stamp makes those with the built-in function compare again, in later launches too.

**What failed.** The first build refused `INDEXED BY` for good, since SQLite gives that error itself. An older test of a program that replaces `upper` everywhere showed it.

**Cost.** Connections that differ rebuild the index in turns. An index that our own SQLite built is never compared, so there
the program must still use the same functions everywhere, as on a plain file.

**Test.** `a_stand_in_on_one_connection_makes_no_connection_miss_a_row`

**What the tester of its fix in 0.8 tried.** Its script passes, and two connections that take turns, `REINDEX` and `VACUUM` missed no row. With a connection for each request every write transaction now fails (Z561), and two different stand-ins still share one verdict (Z562).
