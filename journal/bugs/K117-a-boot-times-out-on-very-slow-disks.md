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

**What is open.** With syncs of 2 s, the claim alone takes over 10 s. Several submissions under way at once would save about a third, by estimate, and would change how the log orders them.
`known_issue_a_boot_after_the_leaders_death_succeeds_on_very_slow_disks` is expected to fail. The slow rejoin has no such test.

**What its tester tried.** With a timeout of 3 s, a boot whose replies were each 2.2 s late succeeded. It failed after 5.4 s if only the first came, and after 3.1 s if none did.

## A second attempt, which was undone

f3828ca4 let the timeout bound only the mesh's silence, and the number of attempts bound the rounds. A claim takes two commits, so each request also got twice the longest wait for an answer so far. These boots of 12 then succeeded:

| Syncs | Dead owner | Busy owner |
|---|---|---|
| 0.5 s | 12 | 12, in 24 to 48 s |
| 1 s | 12 | 9, most of them once the owner had stopped writing |
| 2 s | 7 | 7, likewise |

Its second reader refused it. A boot could outlast three timeouts of silence, and a contested one could run for over a minute. Both weaken P178. Each boot that still failed had had no answer at all in 10 s.
Such boots need more than their timeout, so only fewer commits can mend this.
