# Two failures had gone away untraced

Status: fixed. Both were replayed, and each passes with one earlier fix alone.

Found by: the simulator, during the work on 0.5.

## Seed 4009915

At c6d2ae5c it fails as before. A change of voters is open, and two seats resume and exit in turn, one of them 15 times in 30 s.
With only the change of 6c1c6158 applied, which is [T10](T10-two-seats-made-way-for-each-other-for-ever.md)'s fix, it passes. So it was T10.
The tests in `lab/sim/src/tests/parking/struck_swaps.rs` now play that state.

## The wait of 211 ms

At 4986ec6a, case 149 of the lone agents' long test of cuts waits 211.06 ms. The agent sent a read to two cut-off nodes at once, as a race.
The first redirected it after 9 ms, and the second never answered. The agent watched a request only by its first attempt, so nothing looked at it until the sweep, 200 ms later.

| Applied alone | The longest wait |
|---|---|
| ab02545c, which changes the beat and the races | 19 ms. This is why it had gone. |
| 890c9017, the fix that the journal names | 211 ms |
| 78518a88, which keeps watching a copied request | 21 ms |

With the last, the agent's trace is the same up to the redirect, and the next copy leaves 0.2 ms after it. So the fault that reading had found was the cause.
Its test is `a_copy_is_still_hedged_once_its_first_link_has_given_the_request_up`.
