# A seat that must run two voters

## The problem

A restarted node joins as a new member, by joint consensus. While that change is open the seat has two voters, and the old one is parked. If a cell of three then loses another voter, the old set
needs the parked member and the new set needs the joiner. Both sets have a majority that lives, and yet the cell needed the root keys ([K113](bugs/K113-a-lost-voter-during-a-change-of-voters-closes-the-cell.md)).

Larger cells could often get by with one member for each seat, if all seats chose alike. That choice had four bugs, the last of them [V40](bugs/V40-a-seat-counted-on-a-member-that-was-gone.md).

## Options

| Option | Outcome |
|---|---|
| Count the joiner for the old member | Unsafe. It lacks that member's Raft vote, and may lack its acked tips. |
| Have the joiner take the baton, and merge the old log into its own | Not built. It changes what a majority is, for Raft, rounds, roll calls and recoveries alike. |
| Always resume, and never join beside a baton | Not built. Only an admission renews a member's recorded version and ends its permit, so upgrades would still open the window. |
| Let the two members take turns | Not built. An election needs both votes in one campaign, and each turn reads and writes the whole log. |
| Run two members in one launch | Not built. Links, the log's thread and the stop's gate each assume one, and peers would need a new message. |
| Start a second launch for the other member | Chosen. A hostile host can do it anyway, so the models and the simulator already cover its safety. Peers and keepers of 0.5 see nothing new. |

The choice of one member for each seat stays only for supervisors of 0.5 (X270). A seat asks for its other voter whenever a stranger would resume it.

## What the second launch lacks

It has no port that the config names, and a firewall might block any other. So it only dials, and two second launches never link.

- One's roll call may need the other's answer. First launches therefore pass roll calls on, which is safe because the cell's secret authenticates each answer.
  `two_seats_run_both_of_their_voters_one_after_the_other` fails without that.
- If the cell needs two second launches, and one of them has a longer log than every first launch, a first launch [passes on their ballots](passing-ballots.md).

At first it took no lock on the directory. Its tester pointed out that a recovery node takes a free lock as proof that the seat's last node has parked. With a paused supervisor, a second launch could
outlive the first and park after that. The two now share the lock, and `no_recovery_node_starts_beside_a_second_launch_that_has_outlived_the_first` shows it.

## Checks

The simulator used to excuse a cell that needed two members of one seat, and now does not. Its second launches have no links to each other or to relays. All 3,000 seeds of `struck_swaps.rs` pass, and so did 5,000 fresh seeds and 1,000 shrunk ones.

We also killed the leader at 120 moments after the first of two second launches had resumed, beside another lost voter. The cell opened each time.
