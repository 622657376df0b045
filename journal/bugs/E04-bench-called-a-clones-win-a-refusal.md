# `bench` said that a true disk was refused, after a clone had rightly won

Status: fixed

Found by: the review of release 0.3, in 2 of 8 runs that were full of recoveries.

**How it showed.** "Its true disk was refused", with a head just above the new generation's first counter.

**Cause.** A false alarm, and no loss. With 150 ms of delay each way, one recovery, and a clone of another program every
100 ms, release 0.3 gave three such alarms in each of three runs. In those runs `check` found no violation in the history, and
every volume's last boot succeeded. An owner learnt of the recovery while its clone was booting. The benchmark started it again on
its own disk, the clone claimed first and wrote, and that disk was then old. The mesh was right to refuse it.

**Fix.** The benchmark starts such an owner again only once its clones' boots have ended, and only if none of them has
the volume. Nor does it make a clone while a program boots on its true disk. A refusal of a true disk is still a violation.

**Test.** `a_clone_that_boots_while_its_owner_learns_of_a_recovery_raises_no_alarm` in
`crates/cli/tests/cluster/bench/program_faults.rs`.

**Cost.** None to the product.
