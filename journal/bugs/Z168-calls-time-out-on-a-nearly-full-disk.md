# Calls time out on a nearly full disk

Status: open
Found by: healing a volume with segments on a disk that it had filled

**How it showed.** `run kv` took a flood of puts, deletes and gets on a disk of 350 or 450 MiB, which refused most of the puts. In each round one log or checkpoint was removed.
In 5 of about 115 rounds, up to 1,300 calls passed their timeout of 10 seconds. The volume then went on by itself, and no answer was wrong. The machine's load was ten times its cores.

**Cause.** It is not known. In the two stalls that were watched, the directory never stood still for five seconds, so it is probably no deadlock. The guess is the pace of writes: on a tight disk
one record can owe merges sixteen tables' worth, and nothing bounds the time that this takes. But the rounds with kills and takeovers in place of the healing had no stall, and neither had a roomy disk.

**Fix.** None yet.
