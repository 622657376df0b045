# A failing instance removed segments that its reads used

Status: fixed
Found by: the SDK's seeded crashes, once spills took other steps

**How it showed.** After a failed sync, and before the instance had ended, a read failed because a segment was missing. That is the error of damage, and nothing was damaged.

**Cause.** An instance whose disk has failed removes what it made in vain. That took in whole segments which no record listed yet, though reads use a segment as soon as it is synced.

**Fix.** It removes only unfinished segments. The next launch removes the others, as it does after a kill.

**Test.** `no_crash_or_waking_predecessor_loses_a_write_or_shows_a_wrong_value`
