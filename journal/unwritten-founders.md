# A founder that never wrote

## The problem

A founder that dies between its offer and its first sync leaves an empty disk, which looks like a wiped one. A recovery must count its
log as missing, so a cell of three that then lost one disk had no plan. [A06](bugs/A06-a-vacant-seat-counts-as-a-missing-log.md) proves
that no rule of the plan can tell the two apart. So the cell must put the fact in its logs while it runs.

## What was chosen

Before the activation, a change of voters gives that founder's vote to its seat's vacant member, whose log a plan knows to be empty.

[`log_choice_model`](../crates/common/protocol/tests/log_choice_model) came first. It lets the founder write, vote and ack at any time, and
finds no loss. So safety does not rest on the founder having written nothing: this is an ordinary change of voters, to a member that
never runs. That held in 44,314 states with a write and two terms. The model also shows the gain, that one log then makes a plan.

| Question | Other option | Why not |
|---|---|---|
| Does the activation wait? | No | It comes a moment after the opening, so a dead founder would never be replaced. |
| Why only before the activation? | At any time | If the founder was only slow and another voter then dies, the change has closed the cell. Before the activation that costs only a new plan. |
| Whose word? | The leader's | Its host could drop a sound founder by not hearing it. |
| | A new opinion, "has not written", at level 5 | A dead founder keeps its cell at level 4, so it would never be sent. The opinion that gives a spare a vote will do, and the change needs no entry that 0.4 cannot read. |
| How long does it wait? | At most 6 s more, as up to 0.7 | The leader's host could skip that with its clock. So it now waits until every founder has written or gone. |
| | Three seconds for all | A founder of a large cell needs longer to fetch its state. One that is heard gets as long as a joiner. |

## Costs and limits

- An activation waits about 3 s for a dead founder, and 10 s and 30 µs a volume for one whose disk hangs. Otherwise it waits for the
  slowest founder's first sync.
- If only the leader cannot hear a founder, the others pass on its word. Nodes of release 0.7 do not.
