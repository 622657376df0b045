# Calls time out on a nearly full disk

Status: fixed
Found by: healing a volume with segments on a disk that it had filled

**How it showed.** `run kv` took a flood of puts, deletes and gets on a disk of 350 or 450 MiB, which refused most of the puts. In each round one log or checkpoint was removed.
In 5 of about 115 rounds, up to 1,300 calls passed their timeout of 10 seconds. The volume then went on by itself, and no answer was wrong. The machine's load was ten times its cores.

**Cause.** On a tight disk each logged byte owes up to 34 merged ones. One record's debt had a limit, and a queue's had none. A healing holds writes back, so it leaves the deepest queue, and 64 MiB
of them owed over 2 GB. We found that by reading, and showed it in the SDK's rig. On real processes we ran only eleven rounds after the fix, on 350 MiB, where the longest call took 2.5 s.

**Fix.** The pace only keeps the runs few and small, since the room for a write is checked when it is taken. So no write waits for merges for more than a quarter of its timeout, and what it did not wait for
is owed no longer. That replaces the limit on one record's debt.

**Test.** `no_write_times_out_however_slow_merges_are_and_however_many_wait_before_it`
