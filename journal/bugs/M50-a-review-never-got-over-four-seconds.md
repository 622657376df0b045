# A recovery never finished if syncs took a second

Status: fixed

Found by: a tester of the fix of [L79](L79-no-recovery-on-slow-disks.md), who also suspected the second cause.

**How it showed.** With syncs of 1 to 1.5 s, each `recover` exited 3 and blamed the links. With 2.2 s, no `--timeout` helped. Nothing was lost.

**Cause.** The pause between attempts grew, but within each the wait for one seat began again at 2 s. So no review got much over 4 s.
Also, if a node died after the successor had opened, `recover` gave the successor 2 s to show that, and then asked for new recovery nodes.

**Fix.** Each seat gets half of the time that the tool has waited so far, with no limit but the timeout. The error names slow disks and `--timeout`.
If two of the successor's nodes say that they have links to a majority, `recover` gives it 60 s to show that it has opened.

**Tests.** `apply_waits_for_a_review_that_takes_over_four_seconds` and `a_plan_that_has_opened_on_slow_disks_is_kept_when_a_node_dies`, in
`crates/cli/tests/cluster/recovery/slow_disks.rs`. Each fails without its half of the fix.

**Cost.** A silent seat holds up an attempt for longer. If all are silent, the last attempt can overrun `--timeout` by up to a third of it for each seat.

**What failed.** At first two hosts that lied about their links could delay `recover` by minutes, whatever `--timeout` said. So could a successor that had lost its disks: a tester waited 132 s in place of 12.
Now only one such wait is long, and `--timeout` bounds it. The test is `seats_that_claim_a_majority_and_give_no_proof_get_only_the_timeout`, in `crates/cli/tests/cluster/recovery/one_host.rs`.
