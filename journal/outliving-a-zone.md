# Zones, crashes and careless rollouts, under load

All runs had real processes of release builds, and `bench` checked every answer. **None had a failed call or a wrong answer.** Unless a row says otherwise,
the machine had 32 cores and one disk, and was busy compiling. All but the runs with slow syncs had real-time priority.

The *manual's cell* is the set-up page's six seats, with a million records, 60,000 writes and 5,000 reads a second. The faults came from the shell, and
`tallyguard check` judged a tenth of the volumes' histories too. The workload files ran at 400,000 writes a second, with 1,500 hosts and `--host-disk none`.

| Fault | Target | Runs | Verdict |
|---|---|---|---|
| SIGTERM to all (`all-stop`) | Serves within 3 s | The longest wait was 2.59, 2.76 and 1.82 s. | Met, with a thin margin |
| A panic on all (`all-panic`) | The same | 2.42, 2.25 and 1.58 s. The file as it is, on a quiet machine: 2.55 s. | Met |
| An unpaced upgrade of the manual's cell | The same | 1.86, 2.34 and 1.76 s | Met |
| SIGTERM to all, and one old disk and two swapped | No wrong answer, and it serves | 1.03 and 1.54 s. Three members resumed. | Met |
| The same with two damaged disks | The same | 1.94 s, once | Met |
| Every keeper and disk is cloned | The same | Once. The clones served nothing, and the true ones then resumed. | Met |
| A zone's two nodes and its gateway freeze, and 5 s later a voter is killed | No call fails | 50 and 134 ms. `dark-zone-then-kill`: 460 ms. | Met |
| The leader is killed while all six disks take 2 s for a sync | A boot within 30 s | The slowest of 20 boots took 27.4, 19.2 and 23.3 s, at 500 writes a second. With no kill: 15.3 s. | Met |
| `recover halt --timeout 10` beside a frozen zone, after the load | One timeout at most | 5.55 and 5.58 s | Met |
| The cost to a steady write | None | [Measured earlier](keepers.md#the-cost-to-a-steady-write), before the write path changed | Not measured again |

The first run of each fault of the manual's cell was at c6d2ae5c, as were the slow syncs and `dark-zone-then-kill`. The quiet run was at 98a465fd, with the fleet late by a p99 of 21 ms and 2.6 s of
CPU withheld. The rest were at 3efc560d.

Five more runs on the quiet machine gave no result, because the benchmark ran out of open files. In an outage each agent holds a link and a datagram socket
for every gateway. That is 12 files a host, where the benchmark's own check allows for 7. So `all-stop` and `all-panic` now have the 1,500 hosts that these runs had.

## Where a resume's time goes

A launch now keeps the checkpoint that it read as a cache, if the baton names it, and replays tips a round at a time. In one node's log, reading against the baton
fell from 0.36 to 0.12 s with a short log, and from 0.35 to 0.31 s with a long one. That is less than the runs differ.

The largest part is writing all the records again before the first vote: 0.6 s or more, when five nodes write 94 MB each to one disk. With syncs of 0.25 to 0.75 s even a
small cell's first write took 4.2 s. Resting the new checkpoint on the old files of records would save the large write. It was not built: a snapshot can replace the
state before that write, so the log would have to find the difference itself, and a mistake there loses records.

For some tens of milliseconds, the first member to resume can still log that only a recovery opens the cell. Silencing that until it has caught up was tried and
dropped, since `TallyguardCellClosed` would then stay silent if the others never came.

## The model's last five bugs

Each was edited into the product for one run.

| Bug | As planted | Caught by |
|---|---|---|
| `VotesBeforeItNotes` | The note lags one frame. | `a_note_names_every_synced_record_and_no_later_one`, and three more |
| `ParkedLaunchConfirmsReads`, `EndedNodeGoesOn` | The gates open again after the last act. | `a_node_that_has_parked_or_ended_confirms_no_read_and_acks_no_write`, which is new |
| `PlanCountsSeats` | Any ended log counts. | `signers_vouch_for_no_disk_once_a_majority_of_the_members_has_ended` |
| `EndNamesNoLog` | An end file marks whatever log is there. | `old_copies_are_damaged_beside_their_end_files_and_prove_nothing_without_them` |

With only the core's gate opened, the node still answered nothing, probably because the core takes the log's gate too. The attack `park-old-disks` now catches a skipped check of the hash.

## The simulator

Of seeds 4,000,000 to 4,040,000 at c6d2ae5c, one failed. In 4009915 two seats made way for each other again and again, which has the signs of T10. It passes
with [that fix alone](bugs/K125-two-failures-went-away-untraced.md). The 200,000 seeds on the final rules are still to run.
