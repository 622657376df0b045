# Only two of a failed run's reports were kept

Status: explained, by a repeat. It is [T72](T72-bare-sessions-call-a-recovery-a-broken-promise.md), which is fixed.

Found by: the eleventh check, in *Parking*, seed 105. The other reports could have hidden a real loss. They are gone, as is the driver.

**The repeat.** A cell of release 0.5 was parked once and recovered six times, each within a second of the last. Meanwhile 3,000 bare sessions asked for 60,000 writes a second.

| The benchmark | Reports |
|---|---|
| With T72's fix taken out, and every report kept | 23, of 8 programs |
| The same, with the first ten kept | 85 |
| With that fix and [K120](K120-the-benchmark-failed-in-a-handshake.md)'s, four times | None |

We decoded all 33 reports that were kept. Each head had the digest of a write between the last acked and the last sent, so nothing was lost.
Each had no owner, and the first counter of a later generation, which is T72's unanswered claim.

**Test.** `a_later_head_may_show_a_claim_whose_answer_a_recovery_cut_off`.
