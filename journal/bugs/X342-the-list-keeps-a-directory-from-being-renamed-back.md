# The list of left disks keeps the old directory from being renamed back

Status: open, but the manual has the way out
Found by: the tester of the fix of X310, which caused it

**How it shows.** `mv -T old data` fails with "Directory not empty".

**Cause.** The supervisor has written `left-directories` in the empty one.

**Left as it is.** Moving that directory away first works, and X310 lost writes. It has no test yet.
