# An owner with one copy keeps running while its disk fails reads too

Status: open
Found by: the tester of the fixes of Z631 and Z650

**How it showed.** A disk failed both writes and reads. The owner reported damage and waited to heal until the disk returned, where 0.7 exits at once with `io`. Nothing was lost.

**Cause.** The fix of Z631 reads the files after a failed append, and bytes that cannot be read count as damaged. That fix stays, since its bug lost volumes. The owner cannot tell whether it has the last sound copy.

**Test.** None yet.

**Why it stays.** It is no bug of the rule for room, and no sound fix was found. To the owner, a disk that will come back and one that has lost those sectors give the same `EIO`. To exit on it would wipe the last sound copy in the second case.
