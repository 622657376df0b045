# Empty records cost an idle volume its data in a recovery from old logs

Status: fixed, and never released
Found by: a tester of the rule for takeovers

**How it showed.** A program wrote once and idled. Two spares stopped for some seconds, and the cell was recovered from logs that lacked that time. Each
boot then ended with `mesh_behind`, though the program had lost no write. Release 0.7 booted.

**Cause.** [An owner's empty records](../takeovers.md) are acked like any write, and stores and boots take any later ack for proof of a loss.

**Fix.** An idle owner writes no record. It sends [pulses](../pulses.md), which move the counter and leave the digest.

**Tests.** In the simulator, `a_recovery_that_loses_only_pulses_stops_no_volume`, which was the expected failure, `nor_does_it_end_the_owner`, and
`nor_does_the_log_of_a_write_that_was_never_acked_prove_a_pulse`, which catches the planted bug `LogProvesAPulse`.

**Cost.** See [that page](../pulses.md#what-it-costs), which also has the other options.

**What failed.** The first fix wrote records only while the owner missed a store that it knew to have a copy. The bug remained while a home was away,
and the fix caused [Z855](Z855-unknown-stand-ins-depose-an-idle-owner.md) and [Z881](Z881-spares-that-outstay-their-homes-restart-depose-an-idle-owner.md).

**What its tester tried.** Recoveries from old logs lost only pulses that restarted stores had read, with stores of this release and of 0.7, with the owner alive or killed, with an unacked write and with a standby, and every volume went on. A recovery that also lost a write after the pulses ended with `mesh_behind`, as it should.
