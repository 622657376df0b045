# A second reading of the tests of 0.6

A model that wrote none of the changes read the tests and checkers that lost lines between 7edf27ec (release 0.5) and 6c0911b5. It built and ran nothing.
**It found five that cover less than they did.** It found no limit, timing or seed that was loosened without a reason.
All five have since been restored as the reader proposed, and pass. The fenced copy of a bare boot is now stopped at ten steps.

| Test or checker | Verdict | Why |
|---|---|---|
| The simulator's `roll_calls.rs`: two swaps | **Weaker** | They now expect a second launch. Under a supervisor of 0.5 a voter still makes way, so they should play both. |
| `a_member_makes_way_only_if_no_majority_can_run_with_it` | **Weaker** | It went with its code, and only the code came back. |
| `a_name_with_data_is_not_new_when_one_cell_is_left` | **Weaker** | Its retry no longer comes from another directory, though N03 promises that again. |
| `test_power_cuts.py` | **Weaker** | A bare boot syncs one more file. Two sweeps grew to match, but those of the paused boot and the fenced copy did not. The steps were inferred, not counted in a run. |
| The plot for `EveryCandidateIsHeard` | As in 0.5, but **weaker** than in between | `deaf_candidates` caught it in 9 seeds of 10, against 2 of 320. It went when V42's quicker elections were undone. |
| `bare/main.rs`, `sweep.rs`, the rest of `progress/mod.rs`, `planning.rs`, `migration_sender.rs` | As strict | Code moved into shared functions. |
| `test_busy_owner.py`, `space.rs`, `bare/writes.rs`, `bare/boots.rs`, `order_turns.rs` | Stricter | Expected failures must now pass. The bound on space is tighter. |
| `calm.rs`, `mesh/cell.rs`, `audit/cells.rs`, the checker's `progress.rs` | Stricter | An excuse covers one volume, not a whole run. Fewer cells count as lost, and fewer boots as rivals. |
| V84's five clones | Stricter | A dismissal now needs a hiccup that the test saw. A stall of the watcher itself counts as one, which at worst gives 0.5's test. |
| `proofs.rs`, `attesting.rs` | Reason holds | A check now needs names and floors. Every forgery is still tried. |
| `client_io/tests.rs` | Reason holds | It was an expected failure, and D05's fix needs dates. It asserts that an undated request is still refused. |
| `real_io.rs` | Reason holds | Each sync rereads the whole file, which is stricter. A boot holds files only from its second round (W24). |
| `takeovers.rs` | Reason holds | A growing copy is awaited, so it ends `unavailable` (J32). Lags and seeds are kept, and nobody may be fenced. After 2,000 steps each step takes a tick, so that the timeout comes. |
| `spent_orders.rs` | Reason holds | A plan now refuses a withdrawn revocation. The old cases assert that, and new ones assert the mark. |
| `status/tests.rs` | Reason holds | Restarted spares must not call for a recovery (O60). |
| `a_volume_may_boot_before_its_name_is_taken` | Reason holds | Its first form demanded the retry that caused X492. It still reaches X450's fix in the cell, but not through the command. |
| `births.rs`, the rest of `given_up.rs`, `retiring.rs` | Reason holds | A retry follows a real failure (N03), and a lone claim needs `--cell` (N07). |
| The benchmark's check of claims | Reason holds | A program may claim twice from one successor. A claim must still exceed every counter sent, and be of the latest known generation or later. |
| The `crash` attack | Reason holds | It blamed chance (F83). Damage in fewer than one crash of 16 may now be `inconclusive`. |
| `a_crowd_of_strangers_keeps_no_caller_out` | Reason holds | Its bound rose by the 512 places that handshakes may now use (W31), and its crowd doubled. |
| `roll_calls.rs`: the founder with no secret | Reason holds | It asks for the three seats that a coin had given it (K102). |
| `strays.rs`, `repairs.rs`, `recovery/power_cuts.rs`, `floor_shares.rs`, `sizes.rs` | Reason holds | They follow A12, H36, J80 and two larger limits of the product. |
| Seeds that begin at a lower level | Reason holds | They are now shared between two earlier releases. |
| The other files that lost lines | As strict | Signatures, names, added cases, and expected values that follow a fix. |

## Not read

- New test files, and files that only gained lines.
- Outside the 16 files that lost most, nearly all hunks that only add lines or change imports. An added line can weaken a test too.
- Doctests, stored data, and the manual's pages whose commands the rehearsals run.
- The SDK's and the protocol's testbeds, and the list of planted bugs.
