# A boot times out on very slow disks

Status: partly fixed

Found by: the checks of release 0.5.

**How it shows.** With syncs of 2 s, a boot after the leader's death takes 12 to 28 s. The default timeout is 10 s, so the boot ends `unavailable`,
though only a minority has failed (P35). [Rejoins are slow too](J83-the-probe-kept-a-slow-joiner-out.md).

**Cause.** It is not the leader's death: 24 simulated boots of 24 failed with the leader alive too. The read of the head is one commit, and a claim is two. Under load, each commit waits for the sync under way and then
for its own, and often for the voter's previous submission too. So three commits cannot fit in 10 s. A busy owner adds more reads and a fence.

**Fix.** All steps shared one timeout, though a majority answered each. The time now starts again at the first answer. These are the boots of 12 that succeeded in the simulator after the leader's death:

| Syncs | Owner | One timeout | One for each answer |
|---|---|---|---|
| 1 s | Dead | 5 | 12 |
| 1 s | Busy | 0 | 8 |
| 2 s | Either | 0 | 0 |

With a dead owner, the fix is the last column. Beside a busy one it gains less, since a timeout for each answer would let a contested boot run for minutes.

**Test.** `a_boot_whose_read_and_claim_are_each_answered_in_time_succeeds`, in `lab/sim/src/tests/bad_disks.rs`.

**Cost.** If the mesh answers late and then falls silent, a boot takes up to twice its timeout to fail.

**What its tester tried.** With a timeout of 3 s, a boot whose replies were each 2.2 s late succeeded. It failed after 5.4 s if only the first came, and after 3.1 s if none did.

## The second fix

The timeout now bounds only the mesh's silence, and the number of attempts bounds the rounds. So the boot's second clock and its guess at whom to blame are deleted. A claim takes two commits where a head takes one,
so each request also gets twice the longest wait for an answer so far, which counts up to the timeout. These are the boots of 12 that now succeed:

| Syncs | Dead owner | Busy owner |
|---|---|---|
| 0.5 s | 12 | 12, in 24 to 48 s |
| 1 s | 12 | 9 |
| 2 s | 7 | 7 |

The busy owner stops writing after a minute, and most of the last two rows' boots beside it ended only after that.

**Tests.** `so_does_one_that_takes_many_slow_rounds_to_fence_a_busy_owner` in the simulator, and `a_boot_waits_longer_for_its_claim_only_after_a_slow_head` in `crates/sdk/tests/volume/handshakes.rs`.

**Cost.** A contested boot on such a mesh can run for over a minute. After a slow answer, silence ends a boot only after up to three timeouts. After quick answers, it still takes one.

**What is open.** Every boot that still failed had had no answer at all in 10 s. Its head waits for an election and then for a commit. It cannot tell that from a dead mesh, where it must end at its timeout (P178).
A node's word that it is working would be a new message that programs cannot trust. `known_issue_a_boot_after_the_leaders_death_succeeds_on_very_slow_disks` is expected to fail. The slow rejoin has no such test.
