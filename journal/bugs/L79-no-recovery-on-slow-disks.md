# A recovery never finished if syncs took over 500 ms

Status: fixed

Found by: a tester of the fix of [L75](L75-recover-announced-an-activation-on-slow-disks.md). Release 0.3 recovers on such disks, since it syncs once for each write.

**How it showed.** With syncs of 650 ms, each `recover` exited 3 and blamed the links, whatever its `--timeout`. The cell had served on the same disks. Nothing was lost.

**Cause.** The tool gave each review of the opening cell one second, and then began afresh. A review waits for a write, which is two syncs.

**Fix.** Each review gets half of the time that the tool has waited so far, from 1 s to 16 s, within the timeout. A founding uses the same code.
That left syncs of 1 s and more, which [M50](M50-a-review-never-got-over-four-seconds.md) mends.

**Test.** `a_successor_opens_though_each_write_takes_over_a_second`, in `crates/cli/tests/cluster/recovery/slow_disks.rs`, fails without the fix.

**Cost.** The charter is sent round again less often, so a node that starts late may wait up to 16 s for it.
