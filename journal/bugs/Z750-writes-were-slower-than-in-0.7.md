# Writes were slower than in release 0.7

Status: fixed, but for about 3% of a fleet's CPU
Found by: the fixer of the rule for room, who timed it

**How it showed.** One volume at 500,000 writes a second had a p50 of 36 ms, where it had been 3. Keyhold's p99 and a large volume's updates seemed worse too.

**Cause, fix and cost.** A small volume made the rule's sums for every write, and the proof of the last ack had every owner take ten ticks after each ack. [The rule's page](../room.md#speed) has the changes and the figures.

**Test.** `an_owner_takes_one_tick_after_its_last_ack_and_an_alarm_then_has_it_prove_that_ack`, in `crates/program/sdk/tests/volume/idling.rs`. No test counts the sums.

**What its tester tried.** Volumes filled tmpfs, ext4 and Btrfs quotas on both sides of the roomy limit, and one disk was filled by another file; each refused with `too_large`, kept its data and could be emptied. The proof came 0.94 to 1.01 s after the last ack in 30 rounds of mixed reads and writes.
