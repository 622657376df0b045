# Beside a long spill, a SQL statement outlasts its timeout in an outage

Status: open
Found by: a tester of the fix of Z1085, which brought it

**How it showed.** With syncs of 0.25 s, the mesh lost its majority while an update waited for a spill. The statement ended after 15 s with a timeout of 4, and after 23 s with one of 10. Its error was right, and nothing was lost.

**Cause.** `waits_for_a_spill` takes it for a well mesh that all which was sealed is acked. Nothing is sealed while the spill holds up the log.

**No fix has been tried.** Each round of `outwait_a_spill` could ask the mesh who owns the volume, and wait on only if that is answered. The fix of Z1085 stays, since its bug failed statements with no fault in the mesh.

**Test.** Only the tester's script shows it. An attempt with the mesh and the disk in memory did not.
