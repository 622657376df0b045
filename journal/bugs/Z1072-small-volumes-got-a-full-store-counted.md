# Small volumes got a store counted that had no room for their logs

Status: fixed
Found by: a tester of the fix of Z935. Release 0.7 has it too.

**How it showed.** Eight programs each rewrote one key of 100 kB beside 24 MiB of free room. `safe-to-stop` passed another home, and writes then stopped.

**Cause.** The store asked for twice each volume's files. But a log grows to 8 MiB, however little data it has.

**Fix.** Each running volume needs at least that. Program and store share the constant.

**Test.** `a_tiny_volume_needs_room_for_a_whole_log`

**Cost.** A store with 1,000 running volumes counts only with 8 GiB free. That is well within their signed spaces.

**What its tester tried.** With eight small volumes, `safe-to-stop` refused at 24 MiB of free room. At 76 MiB it passed, and 200 rounds were acked.
