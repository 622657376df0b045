# The second independent check

A model that had written none of the code checked quorum writes, activation, the new recovery rules and the new interfaces. It followed
[the first check](independent-check.md), whose table of promises still holds. Last time random faults found nothing, and the rollbacks were in an operator's
rare steps. So most of the effort went into reading the code for such sequences, and then scripting them. The machine was shared, at a load of 60 to 120.

## What it found

| Fault | Found by | Fix | Test |
|---|---|---|---|
| **A recovery could undo an order that the owner had a receipt for.** An order for volumes now takes several entries, but a plan checked only that the log held the first. With logs cut in between, the recovery dropped the freeze. A retired volume booted again, `set-program` was undone, and a moved volume was live in two cells, where its old disk booted. | Reading | A log holds an order only once it was accepted, settled and, for a floor, closed. | [`recovery::orders`](../crates/cli/tests/cluster/recovery/orders.rs) copies the disks throughout an order, and recovers from the oldest copy that a plan accepts. |
| **An honest disk could be refused with `mesh_behind`**, whose runbook retires the volume. A boot took the answer to its fence for the head. If a rival had claimed first, that answer came from the log and could lack acked writes. | Reading | A fence's answer counts as the head only if it names no owner. | `a_fence_that_a_rival_has_overtaken_raises_no_alarm` |
| **`order move` could report a success that was untrue.** A move that is cut off is not in the register. Moving the volumes back then had "nothing to do" and exited 0, though they were in the other cell, which the operator might then take down. | Reading | The command asks the cell about each volume that the register already has there. That took 2.9 s for 5,000. | `a_move_that_was_cut_off_is_not_reported_as_undone` |
| A signed plan could be applied after one of the machines that offered had been revoked. | Reading | `apply` checks the revocations on record. | `a_plan_is_void_once_a_machine_that_offered_has_been_revoked` |
| A limited key with a higher serial than the main key signed programs that would not boot after a recovery. The advice, to activate with the newest key, cannot be followed with a limited one. | Reading | `manifest program` refuses such a key. | `a_limited_key_signs_only_programs_that_will_follow_a_recovery` |
| A superseded instance reported a failed disk, with an exit code that has it restarted. Its successor had trimmed its log, and it waited only 2 s for the mesh to say so. | A long run, once in 590,000 answers | It waits for the mesh however long that takes. Its calls time out meanwhile. | `an_owner_whose_files_vanish_during_an_outage_waits_to_hear_whether_it_was_fenced` |
| A founding once failed with "Device or resource busy". The likely cause is the sealing of an image in memory: Linux gives that error if anything holds one of the file's pages for about 150 ms. The original failure was not reproduced, but a held page gives the same error. | Reading the kernel's source | The platform tries again. | `an_image_is_sealed_though_one_of_its_pages_is_held_for_a_while` |

The tests of the first two faults were run against the unfixed code, and failed as described. The simulator had missed both for a reason. It judges only plans whose
signers' assumption is true, and cut logs make that false. And its audit excused an old answer to any command that changes a record, which now holds only if the answer names an owner.

The reading found no way for a round, a freeze or a drain to lose an acked write.

### Left as it is

- A fence that no claim follows leaves no event that names its sender. Only the fenced owner's report is on record.
- An owner that stays idle while its volume moves away, that cell is recovered and the volume moves back is told `fenced`, and not that the cell was recovered.
  Its supervisor then does not restart it. This was read and not run.
- A halt order from the signing key never expires. If the cell resumes after one was sent, whoever kept it can halt nodes during a later partition. That can close the cell, but loses nothing.
- The exception in [following](following.md) needs a replaced identity that still runs, which the signers already vouch against. Its safety also rests on plans that hold the owner's receipts, which the first fault broke.

## The record from outside

[The check](../docs/testing.md#from-outside) has a second test, with two cells, spares, gateways, `sql`, moves, revocations, halts, and commands that are killed and then repeated or abandoned.
Manifests are signed once, and a recovery no longer excuses `wrong_mesh`. It freezes processes but cuts no links, and gives no `retire`, `set-program` or upgrade; scripted tests cover those.

| Runs, each of 16 volumes | Faults | Boots | Calls answered `ok` | Result |
|---|---:|---:|---:|---|
| Two cells, seeds 2 to 4 | 132 | 5,782 | 589,521 | The superseded instance above, in seed 2 |
| One cell, seed 5 | 27 | 1,026 | 109,874 | Passed |
| Two cells, seeds 2, 6 and 7, after the fixes | 132 | 9,421 | 953,368 | Passed |
| One cell, seed 8, after the fixes | 27 | 1,401 | 145,079 | Passed |

A default run also passed with `kv` written in Python, on the C library. No program in C, and none on the bare API, was driven.

Each run alters its own record in eleven ways, and each must be caught. These bugs were planted too:

| Planted bug | Result |
|---|---|
| The Python program answers reads from a cache | Caught: a superseded instance was served |
| A move without a freeze | **Missed at first.** A busy owner's next write covers the ones that were lost. One volume now rests during each fault, and then it was caught. |
| A recovery that ignores tips | Caught: a true disk no longer booted |

## Fault tests that were changed since release 0.1

| Test | Is it as strict? |
|---|---|
| `an_old_log_and_a_cut_one_are_outreached_by_the_honest` | Yes, for what it checks. But the added claim steers round the new case, in which an old log ties with the honest ones and may be chosen. That case has its own test now. |
| `a_move_that_only_an_abandoned_successor_knew_of_never_happened` | **No**, though its text had not changed. Its move now stops at the freeze, so there was nothing to export. A new test has a finished move in the log of an inactive successor. |
| `a_replayed_offer_counts_as_absent_and_the_plan_says_what_is_unproven` | Stricter: the plan is refused until the seat is named. |
| `a_recovery_that_was_cut_off_is_recovered_in_turn` | Stricter: `apply` is really cut off, and the old scenario is a second test. |
| `a_history_from_a_second_founding_is_a_fork`, and three tests in `tampering.rs` | Yes. Each refusal is still a refusal, and the old `wrong_mesh` case was kept beside the new one. See below for the unwritten volume. |
| `space.rs` | It is new, and has one version in the history, so there is nothing to compare. Its bound is the promised three times the live data. |
| Recoveries that used to refuse old manifests | They now assert the opposite, as designed. Other tests show the refusal of an abandoned identity. |
| `only_the_leader_answers`, and the stalled majority of disks | Stricter: every voter is asked. An owner's read is confirmed with stalled disks, which is right since it syncs nothing. |
| `a_node_whose_disk_fails_ends_and_says_why` | Replaced by tests of the opposite, as designed. In those, the wait for a full disk was loosened, but a write must still stall. The dropped assertion checked only the test's own kill. |
| `a_short_outage_behind_the_gateways_doubles_no_envelope` | Looser in time, 93 ms in place of 133, since a hedge is now due at 100 ms. It adds that only one answer is delivered. |
| `a_cut_at_each_step_of_a_swap_loses_nothing` | Yes. The third cut now comes as soon as the swap is open. |
| The simulator's audit | Stricter on acceptances, tenures and floors, and looser in the one place above. It has as many ordinary seeds as before, and allows one recovery fewer. |

**An unwritten volume refuses to boot among another volume's files.** The design had it start empty whatever the disk held. The refusal is right. Two volumes want the same
file names, so starting there endangers the other one, and files under the volume's own key that prove acked writes are what a recovery from old logs leaves behind.
No honest crash leads to it, and emptying the directory mends it with nothing lost.

The simulator's cache of good signatures is compiled into `tallyguard`, which has the `sim` command. Only the simulator's own threads turn it on, and it remembers
only a key, hash and signature that have verified together.
