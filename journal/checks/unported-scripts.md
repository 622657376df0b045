# The tests that stand for scripts which no longer run

Fifteen scripts that first showed a bug cannot set up on today's release, mostly for want of tagged names. Each was read beside its bug's test.
What is in bold was missing, and was written then. The Python files are in `bindings/tests`, and the others in `crates/cli/tests/cluster`.

| Bug | What the script played | Test | File |
|---|---|---|---|
| A03 | A signal in the main thread, while a worker's closure waits for a mesh that stays away or comes back | `test_a_signal_in_the_main_thread_releases_no_other_threads_transaction`, and **`test_nor_does_it_fail_one_that_is_acked_afterwards`** | `test_interruptions.py` |
| A09 | A Python child of `fork` calls `transact` | `test_a_child_of_fork_runs_no_body` and the next | `test_interruptions.py` |
| A16 | A directory from before a cell signs a used name | `a_directory_from_before_a_cell_signs_no_used_name_and_spares_no_machine` | `recovery/copies/second_cell.rs` |
| A16 | That directory merges a recovery, and then signs and revokes | **`nor_does_one_that_has_merged_a_recovery_as_the_manual_says`** | The same |
| A16 | One that missed only the signing merges a recovery, and signs with `--new` | The same | The same |
| A36 | A revocation from a directory that lacks a listed cell's charter | `a_revocation_passes_over_no_cell` | The same |
| A36 | A revocation with `TALLYGUARD_CELL` exported | The same | The same |
| B08 | A move to a cell that the volume has passed through | `a_move_succeeds_only_if_the_volume_is_then_in_that_cell` | `cells.rs` |
| B10 | `volume inspect` during a stuck move | `a_volume_in_a_stuck_move_is_not_called_unknown` | `cells.rs` |
| C16 | A move to a cell that answers late | `a_move_ends_though_every_answer_of_the_new_cell_is_late` | `middleman/moves.rs` |
| C23 | A cell is added with no gateways, and a running program's volume moves there | `with_no_gateways_a_program_follows_its_volume_to_a_new_cell`, **which now has the running program** | `runbooks.rs` |
| C23 | Two programs change hosts from one shell | `two_programs_change_hosts_from_one_shell` | `runbooks.rs` |
| D10 | One host of the new cell answers with an old receipt | `a_host_that_answers_with_a_false_receipt_strands_no_move` | `middleman/moves.rs` |
| N17 | A bulk creation beside jobs that create one volume at a time | `jobs_with_their_own_keys_create_volumes_beside_a_bulk_creation_and_use_no_order_number` | `recovery/copies/births.rs` |
| N18 | A merge of a copy that has moved a volume | `a_trusted_merge_takes_the_later_move_and_names_each_volume` | `recovery/copies/drift.rs` |

Three tests differ from their scripts.

- **A09.** The script kept the reply to the child's request, and gave it to the fenced parent. The tests check that the child is refused before its body runs.
- **C16.** The script held up every answer for 1.3 s. The test holds up each answer to a batch for 2.5 s, which is past the sender's first wait.
- **N17.** The script timed 30,000 names. The test has 1,500, and checks that no order number is used, since the fight for those was the cause.
