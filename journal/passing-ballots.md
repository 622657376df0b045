# Passing ballots on

## The problem

Three voters of five are left, and only the one in the middle has a link to both others. Those two hold one more entry, which was never committed. They vote for no shorter log, and neither can get
the other's vote, so the cell has no leader for as long as that lasts ([Y92](bugs/Y92-two-second-launches-held-the-longest-logs.md)). Two [second launches](second-launches.md) never have a link, so for them it lasted for ever.

## Options

| Option | Outcome |
|---|---|
| A voter sends a candidate the rest of its log | Tried earlier. It is a new rule of Raft, and [forked the log](bugs/X500-a-logs-tail-let-an-evicted-voter-lead.md). |
| Link second launches to each other | It needs a port that no firewall expects, or a tunnel. It would not help with a cut link. |
| Pass on all of Raft's messages | The leader could then commit, but snapshots, heartbeats and doubts all assume a link. |
| **Pass on only ballots** | Chosen. We had rejected it because the winner cannot reach its majority. But it need not: its appends reach the middle, whose log is then the best. |

## The rule

1. A voter that has had no leader for 2 s also sends each ballot whose link does not echo to every voter whose link does.
2. A voter passes that on if it has reached a majority for 2 s, and still has no leader.
3. The receiver takes it if it too has had none for 2 s, and the sender is a member whose machine is not revoked.
4. For a second after such a ballot, a leader stays though it hears no majority. It then steps down as usual. The middle knew that leader, so it passes nothing on for 2 s, and wins in that time.

All three clocks must agree, so no host can bring such a leader about while a well majority is still electing one. Each hop needs a node that reads level 8. The cell's own level does not matter,
since second launches are likeliest during an upgrade.

## Why it is safe

Every message that Raft sees is one that its sender's Raft made for that receiver, and the carrier is an attested member. So each history is also one of a network with a slow link that repeats and reorders, which Raft allows for.
No rule of votes, logs or commits changes. The project has no model of Raft itself, so that argument stands in for one.

The simulator plays the deadlock among five and seven voters, and finds no leader with `NoBallotIsPassedOn` planted. It also plays it during changes of voters, with spares and with links that keep changing, which is where X500 lay.

## Figures

On five real nodes behind proxies, release 0.7 had no leader after 30 s in 3 runs of 3. With the rule, the middle led after 3.8 to 4.1 s in each of the 5 runs that left it behind. The machine was busy.
A cell with a leader sends nothing new.
