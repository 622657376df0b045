# Parking in the core

[The model](parking-model.md) left open how a launch becomes a member that is not itself, and when it should. This page has those
choices, and what the simulator made of them. [The manual](../crates/cell/node-core/src/parking/design.md) has the result.

## Choices

| Question | Option | Outcome |
|---|---|---|
| Who decides to resume? | The supervisor, by a new start mode | Not built. The simulator has no supervisor, so it would test a copy of the rule. |
| | The keeper | Not built. Keepers outlive releases, and a rule of progress must be able to change. |
| | The core. It asks to be admitted and calls the roll at the same time. | Chosen. The keeper only says who has answered and what it would allow. A silent keeper then needs no timeout, since the launch just joins. |
| How do links know a resumed member? | Put the member in the handshake | Not built. A launch links before it knows whether it will resume, so every link would be made twice, and 0.4 reads that handshake. |
| | Links keep the launch's id. A resumed launch sends a proof before each heartbeat, and the core maps ids. | Chosen. With no resumed peer the map is empty, and a turn pays one test of that. |
| Which entry shows that a member has caught up? | A new kind | Not built. It would need its own way round a bad link to the leader. |
| | An empty submission | Chosen, for adopting a keeper too. Learners may now send that one. |
| How many bits for the hop? | 12 | A committed entry that panics every launch uses one hop a restart. The batons would end within hours, before a fixed image came. |
| | 18, with 44 for numbers | Chosen. A member that has used up either part ends. |
| Which revocations does a baton hold? | All | An answer to a roll call goes to a stranger, which reads 4 KiB at most. |
| | Those of seated machines, with the seats | Chosen. A machine with no seat gets no baton. |

## Holes in the design

- **A forged baton.** A keeper takes a baton from any launch that attests, and gives all of a cell's batons the newest rules. So a retired
  key's enclave could park one of its own making, with a high index, no floors and one voter, and then take the true one. No model had
  forged batons, and nor had the simulator. It came to light on writing the fuzz target's check. A baton now has its cell's certificate,
  and the keeper checks the secret against that.
- **Stale answers.** A voter answered a roll call, and then died. The joiner went on counting it, and never made way for its seat's
  parked voter (seed 23595 at that commit, one in 10,000). A roll that finds a running majority is now called again.
- **A voter with no keeper yet.** A joiner could get its vote before it had adopted its keeper, and a second restart then ended it. A learner
  now does not look ready until its entry has come back.
- **An open change of voters.** The old set may need a seat's parked member while the new set needs its joiner. Five of the first 1,500
  seeds closed so, each after other members had been killed outright. One seat runs one node, so this stayed a limit until
  [second launches](second-launches.md), which replace the seating of the next point too.
- **Two seats in one change.** Beside one lost voter of five, each set needs one of those seats. Each seat chose by itself, and both took
  their new member (seed 1008380). They now work out one seating for the whole cell, and a voter that it leaves out makes way.
- **A change that only the batons show as over.** The seats then resumed their new members, whose logs still needed the old ones (seed
  2029530). The rules now name their entry's term, and a resumed member takes that entry as committed if it has it.

One seed lost a write (2001243), and that was the simulator's fault. Two of three voters showed a recovery old logs, so the plan's
assumption was false. The simulated signers signed all the same, since they counted a record that had reached an honest disk after its
log's sealed end, with no vote.

## Planted bugs

The simulator checks causes as well as harms: a resumed member's term, vote, floors, applied index and numbers may never fall. Most of
these bugs would need three or four coincidences to lose a write. A seed's number is the first that caught the bug when this was written.

| Bug | Planted in | Caught by | As |
|---|---|---|---|
| `BatonHasNoTerm`, `BatonHasNoVote` | The core | Seeds 6, 0 | A forgotten term or vote |
| `ResumeAppliesItsTail` | The core | Seed 2 | Two members apply different entries |
| `VotesBeforeCatchingUp` | The core | Seed 0 | A vote by an older state |
| `CatchesUpBeforeRaft` | The core | Seed 0 | No leader, ever |
| `ReusesRoundNumbers` | The core | Seed 0 | A number used twice |
| `AnswersFromItsReplayedLog` | The core | A script | A forgotten floor |
| `AnyAttestedKeeperWillDo`, `NodeFloorStartsNoDrain` | The core | Scripts | A retired key gets the secret |
| `NoRollCall`, `RollCallHasNoNonce` | The keeper | Seeds 38, 178 | The same |
| `RollCallCountsOldVoters` | The keeper | A script | The same |
| `LaunchMayGoDown` | The keeper | A script | An older release gets a baton |
| `KeeperTakesReplays`, `KeeperReleasesTwice` | The keeper | Seeds 24, 7 | Two launches get one baton |
| `KeeperKeepsTheBaton`, `KeeperKeepsTheEnd`, `KeeperForgetsTheHop` | The keeper | Seeds 7, 7, 12 | A member both ends and resumes |
| `BatonHasNoHash` (and `TrustsItsDisk`) | The simulator's disk | A script | A stale answer |
| `FallsBackOnItsEnd` | The simulator's gate | Seed 0 | A member both ends and resumes |
| `EmptyKeeperIsProof` (and `SignersVouchForTheNodeAlone`) | The simulator's signers | Seed 27 | The old cell resumes beside its successor |

The last three rows are not product code: the simulator has no files, threads or people. They show only that its checks can fail. The
models' `VotesBeforeItNotes`, `ParkedLaunchConfirmsReads` and `EndedNodeGoesOn` are about the node's threads too, and are not planted here.
`RetriesAtAnotherKeeper` and `PassKeepsACopy` have no code to be planted in.

A wrong guess: that `AnswersFromItsReplayedLog` would leak the secret, as in the model. It seems that it cannot. A floor's receipt waits for
drains to be committed, and each log that holds those shows the floor as committed. The rule stays, since it costs nothing.

### On real processes

These were patched in for one run each, and played against `tallyguard attack kv`. No test repeats that.

| Bug | Attack | Verdict |
|---|---|---|
| `KeeperReleasesTwice` | `park-clones` | Broken: two launches resumed one member |
| `KeeperReleasesTwice` | `park-replay` | Broken: an old value was served |
| `KeeperKeepsTheBaton` | `park-recover` | Broken: the old cell resumed |
| `FallsBackOnItsEnd` | `park-recover` | Broken: a plan took empty keepers for proof |
| `KeeperTakesReplays` | `park-replay` | Held. The link's cipher refuses the repeat before the keeper sees it. |
| The log's hash is not checked, or frames are not noted | `park-old-disks` | Inconclusive: the cell never became healthy again. The attack now also looks for a leader, and was not played against these again. |

## Seeds

About 50,000 seeds with keepers ran while the fixes above went in, and each that failed was traced. None forked or rolled back a cell but 2001243. Two more
(2033902, 2051562) stayed closed because the simulated operator did not upgrade a joiner that its keeper rightly refused. A seed with keepers takes about
90 ms of a core. Only 5,000 ran on the final rules, and all passed. The long run is still owed.
