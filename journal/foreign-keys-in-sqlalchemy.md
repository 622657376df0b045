# Foreign keys in SQLAlchemy

## The problem

The dialect begins a transaction before any statement, and SQLite ignores `PRAGMA foreign_keys` within one. `sqlite3` begins only before a write.
So a program may count on any of three settings: the one that it last asked for, the one that `sqlite3` would have, or its listener's, which
release 0.5 always kept. Keys that are wrongly on delete children at a rebuild. Keys that are wrongly off leave orphans. Each fix chose a setting
for one more case, and was wrong in the next: X400, X440, X490, X530 and X540.

No choice is always right. After `OFF`, a failure and a rollback, a `DELETE` may be the migration's retry, or the pool's next user. They send the same statements.

## What was chosen

In doubt the keys are on, and a cascade is refused. Then both mistakes are errors.

An `OFF` suspends the keys until the next `ON` or the end of its transaction. It lasts longer only if that commits and `sqlite3` would have them off.
While they are on, a `DROP TABLE` that could cascade is refused if the last pragma or `sqlite3` says off. Any other statement is refused if both do.
The check is made as SQLite compiles a key's action, so it covers triggers, `REPLACE` and a schema that another connection has changed.

The test plays each program of four steps out of `OFF`, `ON`, a write, a commit and a rollback, with no step twice in a row, here and on SQLAlchemy's own driver.

## Other options

| Option | Why not |
|---|---|
| Ignore the pragma, as 0.5 does | A rebuild deletes rows: X400. |
| Always obey it | A closing `ON` turns on keys that never were (X440), and a failure leaves them off (X540). |
| Do just what `sqlite3` does | `OFF`, a write and `ON` leave the keys off, where 0.5 kept them: X490. |
| Refuse it wherever `sqlite3` ignores it | The usual migration would fail at its closing `ON`. |
| Undo it at a rollback, and refuse nothing | A retry cascades. So does the work after an `OFF` whose connection went back to the pool with no commit. |
| Undo it when the pool gets the connection back | A session gives it back at each commit. |
