# After a recovery, an owner on slow links exits though its stores are taking its rewrite

Status: open
Found by: the second tester of the fixes of recoveries and the operator's tools

**How it showed.** A volume had 12 MB, and its links to the stores shared 8 Mbit/s. After a recovery that lost nothing, its owner exited with 3. A new launch served. Release 0.7 carries on after 38 s.

**Cause.** The fix of Z593 brought this. It counts only a whole append as progress, and one has up to 4 MiB. That fix stays, since its bug was a hang that no supervisor ends.

**Fix to try.** Count each piece that a store takes beyond the furthest so far.

**Test.** None yet.
