# Which log a recovery starts from, and who votes afterwards

## The problem

Release 0.2 chose among the logs that had been read on a voter's machine, because the node that read the chosen log founds the
successor, and founders had to be the old voters. A better log elsewhere stopped the plan, but only if its member voted in the chosen
log or its commit index was beyond that log's end. Checks on real processes broke this twice.

- Hosts showed the long, uncommitted log of a deposed leader. An honest machine had voted in a later term, and was a spare again. Its
  log was shorter, so it was passed over, and a locked account got its attempts back.
- With two of three voters' machines gone there was no plan, though every log was intact and two spares ran.

Both came from one tie: the old voters decide whose logs must be read, and they were also made to decide who may found.

## What was chosen

Every offered log is ranked by last term and then last index. The best must still have a majority of each of its own sets of voters
among the logs that were read, and only voters count there. Founders are chosen apart from that: the node that read the best log, and
a running majority, spread over the zones and then as close to the old voters as can be.

| Question | Other option | Why not |
|---|---|---|
| The best log is on a spare's machine | Wait until the operator copies it to a voter's | A step by hand in an outage, and it buys nothing, since the successor takes its whole state from the plan. Only a removed seat's log still waits. |
| How many spares take votes | Every one that can replace an absent voter | A plan that 0.2 could draft would change. The cell replaces a vacant seat within seconds anyway. |
| No spares are left | Always add the seats that the config lists and the logs lack | Such a seat is how a plan notices that all its logs are old. So they are added only if the known seats cannot make a majority, and then the plan already carries the strict assumption. |
| The running machines are in too few zones | Refuse | A cell that cannot lose a zone is better than none. The plan leaves the other zones' seats vacant, so the cell spreads out as they come back. |

## The model

[`log_choice_model`](../crates/common/protocol/tests/log_choice_model) runs Raft on three voters and a spare, with voters taking effect when
applied, as in the library that the nodes use. One write bypasses the log, beside one change of voters or one claim. In each state the
power is cut, and the product's `choose_log` is run on every set of honest logs, and again with the other hosts showing any log that
any leader ever had.

| Terms | Beside the elections | States |
|---|---|---:|
| 2 | A change of voters and a write | 1,772,585 |
| 2 | A claim and a write | 543,492 |
| 2 | A change of voters and an order | 435,055 |
| 3 | A change of voters | 345,772 |
| 3 | An order | 181,716 |

It catches four planted bugs: only voters' logs are ranked, the longest log wins, spares count towards the majority, and only the
newest set of voters is counted. A first set of larger bounds, which had three terms with a write, was stopped after eight minutes.

## Two assumptions that were wrong

Signers were told that a write survives if one node of its majority has an intact log. The model of quorum writes agreed, because
there Raft is one committed log, and hosts can only cut it. With real branches it is false. A leader settles a claim without seeing
the write, and is deposed before that commits. The next leader sees the write, so the claim fails and the write is acked. If every
host that has the second branch hides it, the first is chosen, and its claim fences the honest node's tip.

No recovery can tell that from a claim that did commit, and whose new owner has booted. A tip would have to record the entry that its
coordinator had applied, on the path of every write, to save one write from a majority of lying hosts. So the assumption changed
instead: each majority that acked a write *or committed an entry* has an honest host. A test keeps the counterexample.

The next guess was that the write must be "in some offered log". That failed too: a deposed leader's log can hold the write in an
uncommitted entry, and lose to a later log that lacks it. The honest host must be one that accepted the write, or one that has the
committed entry.
