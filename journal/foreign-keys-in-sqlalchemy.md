# Foreign keys in SQLAlchemy

## The problem

The dialect begins a transaction before any statement, and SQLite ignores `PRAGMA foreign_keys` within one. `sqlite3` begins only before a write.
So a program may count on any of three settings: the one that it last asked for, the one that `sqlite3` would have, or its listener's, which
release 0.5 always kept. Keys that are wrongly on delete children at a rebuild. Keys that are wrongly off leave orphans. Each fix chose a setting
for one more case, and was wrong in the next: X400, X440, X490, X530 and X540.

No choice is always right. After `OFF`, a failure and a rollback, a `DELETE` may be the migration's retry, or the pool's next user. They send the same statements.

## What release 0.6 chose

In doubt the keys are on, and a cascade is refused. Then both mistakes are errors.

An `OFF` suspends the keys until the next `ON` or the end of its transaction. It lasts longer only if that commits and `sqlite3` would have them off.
While they are on, a `DROP TABLE` that could cascade is refused if the last pragma or `sqlite3` says off. Any other statement is refused if both do.
The check is made as SQLite compiles a key's action, so it covers triggers, `REPLACE` and a schema that another connection has changed.

The test plays each program of four steps out of `OFF`, `ON`, a write, a commit and a rollback, with no step twice in a row, here and on SQLAlchemy's own driver.

## Other options at that time

| Option | Why not |
|---|---|
| Ignore the pragma, as 0.5 does | A rebuild deletes rows: X400. |
| Always obey it | A closing `ON` turns on keys that never were (X440), and a failure leaves them off (X540). |
| Do just what `sqlite3` does | `OFF`, a write and `ON` leave the keys off, where 0.5 kept them: X490. |
| Refuse it wherever `sqlite3` ignores it | The usual migration would fail at its closing `ON`. |
| Undo it at a rollback, and refuse nothing | A retry cascades. So does the work after an `OFF` whose connection went back to the pool with no commit. |
| Undo it when the pool gets the connection back | A session gives it back at each commit. |

## What replaced it

That rule was wrong too, on the driver's own connection: X590 to X592. It had to guess where `sqlite3` would have begun a transaction, and each
new route to the connection needed another guess. Now nothing guesses, and the rule covers every setting of a connection.

- **A setting cannot change inside a transaction.** SQLite's authorizer gives the pragma's name and value before it acts, and SQLite's own table of
  pragmas says whether it is a setting. So the engine parses no pragma, and an unforeseen kind is refused.
- **A connection whose settings have changed is replaced at its next checkout.** The `connect` listeners then define all that a user starts with.
- **A session that takes its connection from the pool can change no setting.** Otherwise `OFF`, `commit` and `DROP TABLE` under `AUTOCOMMIT` would cascade, since the commit gives the connection back.
- **No closure can change `foreign_keys`, in any language.** That replaces a scan of each script's text. Django's backend sends no such pragma in a closure.

| Option | Why not |
|---|---|
| Obey the pragma until the transaction's first write, as `sqlite3` does | `with engine.begin()` round a lone `OFF` or `ON` worked in 0.6. It would now succeed and be lost with its connection, so the next block would cascade or save orphans. |
| Refuse only `foreign_keys` | The same holds for `query_only`, `recursive_triggers` and `ignore_check_constraints`. |
| Restore the settings, and keep the connection | Some cannot be read back, such as `case_sensitive_like` and the next `page_size`. |
| Raise when a changed connection goes back | The pool swallows errors of its reset, and every migration would need a closing `ON` on each of its ways out. |
| Invalidate the connection at checkin | The program's own `checkin` listeners would get a closed connection. A soft invalidation compares times on the host's clock. |
| Refuse in Django's `atomic` and in the plain driver's transactions too | They begin just where they do on `sqlite3`, so the pragma does the same on both. Django counts on its being ignored. |

`autocommit=False` is refused, since it was a second mode with guesses of its own. The wrapper of `SessionTransaction.commit` is gone too, and
`handle_error` puts every failure of the volume in doubt.

**What it costs.** A setting that was made outside a transaction, and outside a listener, no longer lasts into the next checkout, and nothing says so.
A `checkout` listener that changes a setting opens a connection each time. A hook's own call to the volume keeps its own flags, so X332 is a limit again outside `transact`.

**The test** plays 1,440 seeded users of a pool beside `sqlite3`, through SQLAlchemy, the driver's connection and scripts. Each step must give the
same or be refused, each pragma that is accepted must read back, and the next user must find what a new connection of `sqlite3` would.
