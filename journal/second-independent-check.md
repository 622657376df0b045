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

- An owner that stays idle while its volume moves away, that cell is recovered and the volume moves back is told `fenced`, and not that the cell was recovered.
  Its supervisor then does not restart it. This was read and not run. A recovery and a fence both leave a record with the same epoch and no owner, so the owner cannot tell them
  apart without a new field in the record, and programs' frames stay at version 1. Stopping is the safe one of the two answers.
- The exception in [following](following.md) needs a replaced identity that still runs, which the signers already vouch against. Its safety also rests on plans that hold the owner's receipts, which the first fault broke.

## The record from outside

[The check](../docs/contribute/testing.md#from-outside) has a second test, with two cells, spares, gateways, `sql`, moves, revocations, halts, and commands that are killed and then repeated or abandoned.
Manifests are signed once, and a recovery no longer excuses `wrong_mesh`. At first it cut no links. It gives no `retire`, `set-program` or upgrade; scripted tests cover those.

| Runs, each of 16 volumes | Faults | Boots | Calls answered `ok` | Result |
|---|---:|---:|---:|---|
| Two cells, seeds 2 to 4 | 132 | 5,782 | 589,521 | The superseded instance above, in seed 2 |
| One cell, seed 5 | 27 | 1,026 | 109,874 | Passed |
| Two cells, seeds 2, 6 and 7, after the fixes | 132 | 9,421 | 953,368 | Passed |
| One cell, seed 8, after the fixes | 27 | 1,401 | 145,079 | Passed |

A default run also passed with `kv` written in Python, on the C library.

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

## The repeat, with C, the bare API and cut links

A third model, which had written none of the code either, closed two gaps in the record from outside. `kv` now runs in four builds side by side: Rust, C, C on the bare API, and Python.
The limiter, the vault and `sql` run beside them. In the two-cell test each node, gateway and agent dials the others through forwarders of its own, so one direction between two services can be cut.
Five faults use that: the leader loses its peers while programs still reach it, the same one way at a time, every node is alone, answers to the gateways are held, and the agent loses its gateways.
Nothing may be served during the last three, and a cut that holds up no traffic fails the test.

| Fault | Found by | Fix | Test |
|---|---|---|---|
| The bare API refused another volume's files as `missing`. The table of errors says `corrupt`, as the key-value API does. | The first run, in both tests | A well-formed name with a wrong tag makes the refusal `corrupt`. | The same seed passes. A renamed file is `corrupt` too, so that row of `a_wrong_disk_is_refused_with_its_reason_and_the_owner_goes_on` changed. |
| A signing key's halt order never expired. A node obeyed it whenever it knew of no leader, so a kept order could close a cell during a later election or partition. | The check above | The order lists a challenge from each node, which expires when that node's outage ends. | `a_signing_keys_halt_order_is_void_once_the_outage_has_passed`, which fails if the challenge is kept |
| A fence with no claim after it named nobody. | The check above | It is recorded as `interrupted`. | `a_fence_names_its_sender_though_no_claim_follows` |

Three simpler ways to bind the halt order were rejected. The same members outlive a passing outage, so naming them is not enough. The term and the log's index need not change across one.
A count of outages can be foreseen, so a host could report a later one and keep the order. An order by the roots still never expires, since they sign it one at a time in advance.

| Both tests, with 16 volumes each | Faults | Boots | Calls answered `ok` | Result |
|---|---:|---:|---:|---|
| Seed 1, before the bare API's fix | 25 | 1,845 | 182,543 | The wrong name for a refusal, above |
| Seed 1, after the fixes | 25 | 1,356 | 132,495 | Passed |
| Seed 2, on 45bd8bc | 75 | 5,682 | 556,379 | Passed |
| Seed 3, on 98d2ca6, after the last fix | 50 | 4,339 | 428,810 | Passed |

A bare program that skipped `tg_owner_confirm` before its reads was planted, and was caught: a superseded instance was served.

| Changed fault test | Is it as strict? |
|---|---|
| The check from outside | Stricter. `wrong_mesh` is no longer excused, and a volume rests during each fault. It allows one line that nobody asked for, but only if that tells of a recovery which overlaps the launch, and the exit code must then be 3. |
| The simulator's audit of answers | Stricter since the fix above. It still lets a refused command name a rival owner with an older counter than was acked. A boot now asks for the head again after such a fence, so it believes nothing from that counter. |
| `logs_must_hold_what_the_owner_has_receipts_for` | Stricter. Every case remains, and an order that was only begun is one more. |
| The simulator with the real relay (9dc9b33) | As strict on safety, with more faults and planted bugs. The short hops are added to a full hop between relay and node, and each can lose, hold or repeat. Two checks were eased. An acceptance may be in a synced entry or checkpoint as well as in a tip, which is as durable. A volume that is in no cell gets time for a late move, while one in two cells still fails at once. |
| `a_short_outage_behind_the_gateways_doubles_no_envelope` | **No.** It left 93 to 133 ms unchecked. The old assertion cannot hold, since a hedge is due at 100 ms by design. A new test beside it requires no copy at 99 ms, and exactly one at 133 ms. |
| `repeats_are_rationed_by_machine_and_new_requests_are_not` | As strict. It asserts the exact ration, which the product lowered from 256 to 64, and an honest machine must still pass. |
| The tests that moved to the test node (a1cb061) | As strict. The delays, steps and assertions are the same, and the delay comes at the same point after the sync. They run the node's code inside `tallyguard` and not the shipped image, which the check from outside runs. |
| The adversary's `leader`, which now waits up to 30 s (68b5160) | As strict on the promises, but **looser** in one way: a spell without a leader no longer fails `swaps`. No promise rules one out, but [the failure that led to it](new-user-check.md) was not traced, so the change was taken back. |
| `calls_do_not_wait_for_the_mesh_but_their_results_do` | As strict. It drops the write's error on purpose, as it did before, and has the same assertions. The final sum shows that the write ran. Its old statement is now refused, which has a test of its own. |
