# After a recovery, an owner on slow links exits though its stores are taking its rewrite

Status: fixed
Found by: the second tester of the fixes of recoveries and the operator's tools

**How it showed.** A volume had 12 MB, and its links to the stores shared 8 Mbit/s. After a recovery that lost nothing, its owner exited with 3. A new launch served. Release 0.7 carries on after 38 s.

**Cause.** The fix of Z593 brought this. It counts only a whole append as progress, and one has up to 4 MiB. That fix stays, since its bug was a hang that no supervisor ends.

**Fix.** Each piece that a store takes counts as progress, if that store had never got so far in the file. So a store that is sent the same bytes on one link
after another cannot keep the owner waiting for ever, and Z593 stays fixed. A store answers the pieces that it has at least once a second. The owner now carries on after 37 s.

**Test.** `an_owner_carries_on_for_as_long_as_slow_links_take_its_state`

**Cost.** 48 bytes for each volume. If the links of two zones break in the middle, the bytes that are sent again count for nothing, and the owner can still exit.

**What its tester tried.** Its script passed with one store killed and restarted in the middle of the slow rewrite.
