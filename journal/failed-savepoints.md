# How a failed transaction of savepoints ends

## The problem

A failed transaction refuses statements until it ends, or its rest would commit alone. One that began with `SAVEPOINT s` ends with
`RELEASE s`. But savepoints may share a name, and a program may repeat or skip what was refused. Six bugs saved half a transaction that way:
W1, X111, X161, X166, X196 and X210. Each fix was a better guess at which savepoint a refused `RELEASE` meant.

No guess can be right. Take `SAVEPOINT s`, `SAVEPOINT s`, a failure, `RELEASE s`, `RELEASE s` and a write. One client has released both savepoints,
and its write is a new transaction. Another has repeated the inner `RELEASE`, and its write is the second half of the failed one. They send the
same bytes, and get the same answers.

## What was chosen

If an inner savepoint of the outermost one's name may be open, no `RELEASE` ends the failed transaction. It may be open from its `SAVEPOINT`,
refused or not, until a call succeeds that leaves it released. The rule is the same for statements, scripts and pipes.

The first client above then needs a `ROLLBACK`, as the manual has always said (X211). A pipe's client cannot ask whether a transaction is open, and after
an outage it polls with a query. So once the count of savepoints is zero, a pipe's queries are answered. They save nothing, so a wrong count costs nothing.

## Other options

| Option | Why not |
|---|---|
| Count every refused statement (W1's fix) | A repeat counts twice: X111. |
| Let `ROLLBACK TO` take back a refused `RELEASE` | A handler may do something else first, or only repeat. |
| Keep the savepoints from before the failure | X161 and X166. A refused savepoint's `RELEASE` can be repeated too. |
| Trust a pipe's text, or a write between two `RELEASE`s | X196 and X210. |
| Let no `RELEASE` end any failed transaction | It breaks programs of 0.5 whose savepoints have distinct names, for no gain. |

A statement that is sent after the transaction's own failed commit is outside it, as in every SQL database.
