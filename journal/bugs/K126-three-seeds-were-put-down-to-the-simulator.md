# Three seeds were put down to the simulated signers and operator

Status: explained. All three were replayed at the parent of fef4f17e, and were the simulator's own faults.

Found by: the simulator, during [the work on parking](../parking.md).

## Seed 2001243 lost four writes

One of three voters had parked, so the other two alone acked counters 16413 to 16416. In the recovery, both of their hosts showed older logs, and the successor's head was 16412.
A plan tells its signers that it needs one honest holder for each write. The simulated signers know the truth, and sign only if that holds.

They took a record on an honest disk for a holder's, though it lay past that log's sealed end. That machine had acked none of the four, so no holder was honest.
With fef4f17e, which changes only the signers, the story is the same up to the plan. They then refuse it, and the seed passes.

## Seeds 2033902 and 2051562 stayed closed

Each cell needed a parked voter whose seat ran a joiner of an older release. In both, the keeper's refusal was `BelowFloor`. It must refuse, and `status` shows why.
The simulated operator never upgraded a joiner that had the state. With only that part of ead4283c applied, both cells open.

**Test.** `batons_wait_for_a_release_that_is_no_older_than_theirs`.
