# An owner with one copy keeps running while its disk fails reads too

Status: open
Found by: the tester of the fixes of Z631 and Z650

**How it showed.** A disk failed both writes and reads. The owner reported damage and waited to heal until the disk returned, where 0.7 exits at once with `io`. Nothing was lost.

**Cause.** The fix of Z631 reads the files after a failed append, and bytes that cannot be read count as damaged. That fix stays, since its bug lost volumes. The owner cannot tell whether it has the last sound copy.

**Test.** None yet.
