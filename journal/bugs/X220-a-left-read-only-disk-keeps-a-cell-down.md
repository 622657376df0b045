# A parked cell stays down if the disk that a waiting node has left is read-only

Status: open

Found by: the last tester of the fixes. The fix of X152 caused it.

**How it showed.** One seat of three was lost, and two parked. One got a copy of its read-only disk while it waited. It resumed, and acked
nothing. Restarting it then closed the cell.

**Cause.** As in J64, a node acks nothing until its old log is deleted. Release 0.5 served only through X152, which lost writes.

**Left to try.** Whatever mends J64. It has no test of its own yet.
