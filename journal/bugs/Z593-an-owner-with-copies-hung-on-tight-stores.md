# With three copies, an owner hung after a recovery if its stores had no room

Status: fixed
Found by: a tester of the recovery fixes

**How it showed.** A volume had 12 MB, its hosts had 6 MB free, and one write timed out during an outage. After the recovery every read and deletion was `unavailable`, and the program never exited. A new launch served once it was killed.

**Cause.** Release 0.7 has it too, and [the fix of Z437](Z437-a-renewal-waited-for-room-for-ever.md) missed it. That fix ends the rewrite when an append fails for lack of room. A full store refuses the link instead, and the owner resends without end, so no append ever fails.

**Fix.** A rewrite that a renewal began ends the program with `Recovered` once its stores have finished nothing for a timeout, or for ten seconds if that is longer.
Counting the stores' refusals would end it sooner. But a full store may be one of several reasons why two zones give no receipt, and the wait covers them all.

**Test.** `an_owner_ends_if_its_stores_have_no_room_to_write_its_state_afresh`

**Cost.** An owner with waiting writes also exits with code 3 if two zones are away for that long during its rewrite. Before, it carried on when they came back.

**What its tester tried.** The first script passes. Owners carried on with links to the stores of 20 and 40 Mbit/s, with two stores paused for 15 s, and after a long outage whose new charter was not published. With 8 Mbit/s an owner now exits though its stores are healthy, where 0.7 carries on (Z640).
