# A recovery from old or forged logs loses acked writes

Status: a stated limit (no fix exists while a cell may be recovered)
Found by: the design

**How it shows.** Every disk is put back to one earlier moment, and the holders sign. What was acked since is lost, and an old copy of a volume boots. If the old nodes still run, the cell forks.

**Why no fix exists.** Take two histories. In one the power fails at time T. In the other the hosts copy every disk at T, the cell acks a write, the power fails, and they put the copies back.
No enclave has memory left, and the platform has no counter that outlasts a power cut. So every offer is the same in both, and any rule opens both or neither. The same holds for old nodes that the hosts hide.
Opening neither is `--forbid-recovery`, which loses every volume at the first power cut.

**What was built to narrow it.** [Marks](../marks.md) show up a log that is older than any other that is read. [End files](../parking.md) and halts prove a log whole. Receipts refuse logs that lack an order, and
[a program's disk](../disk-as-witness.md) refuses a cell that is behind it. [No step passes over a log that is on offer](../late-logs.md).

**Rejected, on paper.** A key for each node's log, against forgery. The thief of a voter's machine still forges that voter's log, and one log of a later term wins. Requiring a majority to hold the chosen log
would lose writes with honest disks, when one of the two that acked is gone.

**Tests.** `limit_a_recovery_from_equally_old_disks_loses_acked_writes`, in `crates/cli/tests/cluster/recovery/marks.rs`, and the counterexamples in `crates/protocol/tests/log_choice_model`.
