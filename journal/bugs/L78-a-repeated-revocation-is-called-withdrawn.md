# A revocation that is given again in an outage is still called withdrawn

Status: fixed

Found by: a tester of the last fix of [K08](K08-a-recovery-carried-out-an-order-withdrawn-elsewhere.md), which brought it. It is in no release.

**How it shows.** A revocation gets no receipt, another directory uses its number, and the cell closes. The operator gives it again. `recover` still stops, and has the operator choose whether to have it.
Nothing is lost, and nothing is dropped unasked.

**Cause.** Giving a floor again deletes its note in `submitted/`, but the check now reads `unanswered/` too.

**Not built.** Deleting that note too. It is also how `status` knows that a host may still deliver the first order. K08's fix stays, since carrying out a withdrawn revocation is worse than one more question.

**Fix.** [N04](N04-status-hid-a-pending-revocation.md) deleted the question.

**Test.** `a_revocation_that_is_given_again_in_the_outage_is_carried_out`, in `crates/cli/tests/cluster/recovery/spent_orders.rs`.
