# In the sample `sql`, a repeated write and inner `RELEASE` save half a transaction

Status: open

Found by: the last tester of the fixes. The fix of W1 caused it, and that of X196 leaves it.

**How it showed.** A client nested two savepoints of one name, was told that the transaction had been rolled back, and repeated both the
write and the `RELEASE`. Its next write committed alone. Release 0.5 kept that transaction failed. The fix of W1 stays, since W1 needed no
repeat.

**Cause.** In a pipe, a write between two refused `RELEASE`s is taken to show that the second is the outer one.

**Left to try.** Drop the exception for pipes, which widens X211, and makes W1's script need a `ROLLBACK`. Or let a refused `RELEASE` remove
only a savepoint that was itself refused. It has no test yet.
