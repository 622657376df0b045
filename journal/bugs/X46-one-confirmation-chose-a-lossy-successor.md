# One holder's confirmation made a lossy successor the next source

Status: fixed
Found by: a tester of recovery

**How it showed.** As in [X40](X40-a-waiver-went-on-from-a-lossy-successor.md), with no waiver. One holder of the two had confirmed the successor when the true disk was found.

**Cause.** That holder's record would refuse a plan from the old identity, so the tools went on from the successor at once. But a quorum of the others could still go back.

**Fix.** The next plan starts from the old logs, unless the successor's plan had every seat's sound log. If a holder's refusal then names a successor that those logs outdo, `recover` stops, and says
who can sign instead. The holders' rules are unchanged, so two successors still cannot both be confirmed.

**Test.** `nor_does_one_holders_confirmation_choose_it`, in `crates/cli/tests/cluster/recovery/late_logs.rs`.

**Cost.** One more round of signatures, if that holder is needed for the quorum.

That fix has since been [replaced by one rule](../late-logs.md#a-successor-that-was-not-activated), which a model checks.
