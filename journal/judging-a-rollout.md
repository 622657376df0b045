# Judging a rollout

## The problem

`rollout` had four bugs with one root ([W17](bugs/W17-rollout-passed-a-crashing-canary.md), [W38](bugs/W38-rollout-skipped-nodes-that-were-taken-back.md),
[W39](bugs/W39-rollout-took-an-old-keeper-for-a-new-one.md), [W42](bugs/W42-a-stopped-rollouts-hook-ran-beside-the-next.md)). It took a member for a process, any keeper for the new one, its
own empty files for the state of the cell, and its own death for its hook's.

## The rule

A seat is done only while it runs the very launch that its hook started. The same goes for its keeper. That is asked when a cell is begun, during the soak, of the canary before each
further cell, and of every cell before the exit.

| Question | Option | Outcome |
|---|---|---|
| Can the notes go? | Judge by the security version alone | No. Two images can have one version, and the flag is optional. |
| | A note names a launch, and counts only while the cell shows it | Chosen. A node that has restarted for any reason gets its hook again. |
| How is a launch known? | Put the hop in the leader's signed view | Not built. Tools of 0.4 read that view, and a host can crash its own node anyway. |
| | The signed view's member, and that node's word that it has never resumed | Chosen. Nodes of 0.5 answer it. |
| What becomes of a stopped rollout's hook? | Kill it | Not built. Its `ssh` dies, and the command at the far end goes on unseen. A group of its own would also lose the terminal that asks for passwords. |
| | It holds a lock until it ends, and so do its commands if it fails | Chosen. The lock is its standard input. Commands often replace that, so a watcher holds it too, and adopts the hook's orphans. |
| Which of a failed hook's processes count? | Those in its process group, or all if its exit looks like a signal's | Deleted. `timeout` has a group of its own, and a trap hides the signal. It caused X314 and X370. |
| | Those in its session | Chosen. Leaving the session is what makes a daemon. |
| How does the watcher outlive the rollout? | It ignores a list of signals | Deleted, after X340 and X371. |
| | It has a process group of its own | Chosen. A plain `kill` still ends it. |

## Other tools that meet a silent or new-looking node

Every use of a seat's state in `crates/ops`, `cli`, `dev` and `supervisor` was listed.

| Where | Finding |
|---|---|
| `recover halt`, `recover`, `status` | They took a launch whose keeper is slow for an empty one (W7). A node now says whether its keeper has answered. |
| `order node-floor`, `order signer-floor` | They left out voters that are down: [X49](bugs/X49-a-majority-below-the-node-floor-served-on.md). |
| A recovery node's launch | It took a silent keeper for none (X45), and the old node for gone: [X01](bugs/X01-a-recovery-nodes-end-overtook-the-baton.md). |
| `order permit`, `order remove-seat` | Sound. A seat that is down blocks the permit, and counts as still voting. |
| `cell install` | Sound. It counts only voters that answer, against all the voters. |
| The wait for seats' answers | It stops waiting for a seat that a majority calls down. That ends only a wait. |
| `status`'s warning of nodes below a floor | It leaves out a seat that is down, which it lists as down. |
