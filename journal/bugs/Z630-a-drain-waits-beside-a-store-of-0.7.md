# A drain's last loop waits for good beside a store of 0.7

Status: fixed
Found by: the second tester of the fixes of the stores and of healing

**How it showed.** With three hosts, one of them with a store of 0.7, a drain left 5 to 8 of 12 volumes listed with `launch it again`. No data was at risk. The fix of Z575 brought this, and stays, since that bug lost volumes.

**Cause.** The new host first reads a head after the claim, has no spare in its zone, and so needs both other zones' word. A store of 0.7 gives none.
The boot did ask it, but two old zones answered while the new store was still making the volume's directory.

**Fix.** A launch whose group differs from the head's waits until each of its homes has answered, since a store answers only after a reading. It waits once, for at most 1.5 s, which does not count against its timeout.

**Test.** `a_drain_lets_the_new_home_read_the_head_before_the_claim_but_goes_on_without_a_dead_one`, in the simulator. The tester's case was not run again with a real store of 0.7.

**Cost.** A drain's launch is up to 1.5 s slower while one of its homes is down. A new store that is slower than that, or a program of 0.7, still needs the second launch that the runbook has.

**What its tester tried.** The first script passes, also with the third zone's store down. With the new home paused, a launch with a timeout of 1 s still boots, after 1.55 s, but beside a store of 0.7 the count then asks for a second launch as before.
