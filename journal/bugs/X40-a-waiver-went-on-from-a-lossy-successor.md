# `recover --waiver` went on from an abandoned successor that lacked writes

Status: fixed
Found by: a tester of recovery

**How it showed.** A plan with `--waiver --accept-damage` opened, and nobody confirmed it. The true disk was found, and the recovery was started again. It took that successor for its source,
and told the signers that no write was missing. A deleted key signed again.

**Cause.** Under a waiver, any successor that had opened became the source, in case it had served.

**Fix.** It is abandoned if the old logs on offer make a plan that keeps more, and its own logs show that it never served. See [logs that turn up late](../late-logs.md). The signers of any plan whose source is a successor that never served are warned of that.

**Test.** `a_waiver_does_not_go_on_from_an_abandoned_successor_that_lacks_writes`, in `crates/cli/tests/cluster/recovery/late_logs.rs`.

**Cost.** If the abandoned plan left a seat out or had damage, the nodes are started once more before it becomes the source.

**What its tester tried.** A plain draft before the waiver, which got past the first fix (X91).

That fix has since been [replaced by one rule](../late-logs.md#a-successor-that-was-not-activated), which a model checks. The script now ends at a refusal, and `--abandon` keeps the write.

**Release 0.5's runbook still works.** "If apply is cut off" was played 28 ways, with no new flag. The nodes died after the plan was signed, after it opened,
after one confirmation, or after two. The plan was plain, had a lagging seat, a waiver, a seat left out, both of those, a seat that came back, or one that was lost later.
Each ended with every write. Two took one more `recover plan` than in 0.5, as the holder's refusal says to: those with one confirmation, a seat left out and no waiver.
