# One order for a volume's `asyncio` calls

## The problem

Calls on keys go straight to the library, which orders them. SQL calls ran on each connection's threads, and `connect`,
`delete_database`, `close` and `destroy` ran whenever they were awaited. So a close dropped earlier SQL calls (W14), a deletion erased
a later commit (W54), and a write saved what its buffer held later (W53).

## Options

These were weighed by reasoning, and none was timed.

| Option | Against |
|---|---|
| `close` waits for each connection | It mends one pair of calls, and leaves the others. |
| One thread for all of a volume's SQL | A busy wait or a long query in one database holds up every other. |
| Shared and lone places in one order (chosen) | Calls on two connections still have no order between them, as with `sqlite3`. |

A statement or a `connect` waits only for earlier lone calls. A lone call, which is a deletion, a close or a destroy, waits for all
earlier calls of its database. Each call waits only for earlier ones, so no circle can form. Values are bound before the place is taken.

## What failed

A connection's two threads shared a lock, under which either started the calls in order. A call that waited for a close held that lock, an
earlier call needed it, and the close waited for the earlier call. Now the second thread waits for an event that the first sets, and nothing waits for a later call.

## How it is checked

`bindings/tests/sqlite/test_same_programs.py` runs seeded programs, with failures, retries and reused buffers, on the three drivers and on
`sqlite3` and the frameworks' own backends. All nine cases failed on release 0.5. It also showed that SQLAlchemy's own `with` block
leaves the objects of an open savepoint looking saved, so the plain side rolls back by hand.
