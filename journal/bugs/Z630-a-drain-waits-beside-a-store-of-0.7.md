# A drain's last loop waits for good beside a store of 0.7

Status: open
Found by: the second tester of the fixes of the stores and of healing

**How it showed.** With three hosts, one of them with a store of 0.7, a drain left 5 to 8 of 12 volumes listed with `launch it again`. No data was at risk. The fix of Z575 brought this, and stays, since that bug lost volumes.

**Cause.** The new host first reads a head after the claim, has no spare in its zone, and so needs both other zones' word. A store of 0.7 gives none.

**Fix to try.** Have a boot ask each store to read the head before the claim, even for a volume that is new to it.

**Test.** None yet. The recorded check's driver launches such volumes again, and so hides it.
