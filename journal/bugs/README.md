# Bugs

One file for each bug that was found since release 0.3: how it showed, its cause, the fix, its test and its cost. A file's `Status`
line says whether it is fixed. The README's [known issues](../../README.md#known-issues) list the open ones, and say which have no test.
All reviews and tests were done by models.

| Files | Kind |
|---|---|
| A | Lost data, rollbacks, forks, stale reads, half transactions and security holes |
| B | Tools that report the wrong outcome |
| C | Crashes, hangs and lasting stops, with nobody hostile |
| D | One host, a minority or a local user does more harm than by stopping |
| E | Checks that miss what they should catch |
| F to M | Whatever testers found while those were being fixed, of any kind |
| N to V | Those of release 0.4, and of the work on 0.5 |
| W, and K101 onwards | Those that were known of release 0.5 |
| X, Y | What testers (X) and fixers (Y) found during the work on 0.6 |

The numbers with a P are [the promises](../checks/promises.md), and [`checks`](../checks) has each check's verdicts on them.

## The work on 0.6

Those that are not wholly fixed come first.

| Bug | What happened | State | Test |
|---|---|---|---|
| [A06](A06-a-vacant-seat-counts-as-a-missing-log.md) | Under a leader of 0.4 or a hostile one, a founder that never wrote keeps its vote, and one more lost disk leaves too few logs. | tried without success (proof in the journal) | `known_issue_a_founder_that_never_wrote_and_kept_its_vote_counts_as_a_lost_disk` |
| [A08](A08-log-cut-short.md), M44 | A log's lost end that no peer witnessed passes for whole (exception 2). | no fix is possible: journal/marks.md, "Why an unwitnessed end stays a limit" | `a_log_that_lost_just_its_last_frames_has_the_very_files_that_it_had_before_them` |
| [A12](A12-fenced-write-stopped-a-loader.md) | A host that deleted the `.gaps` file got a fenced instance's unacked file listed as part of a bare state. | fixed, but for gaps that an earlier release never recorded | `a_host_that_withholds_the_latest_record_of_the_gaps_gets_no_stray_listed`, `a_state_with_no_files_needs_no_record_and_its_loader_ends_on_no_stray`, `no_file_in_a_gap_is_listed_however_many_launches_follow` |
| [A17](A17-an-abandoned-founding-is-finished.md), A18 | A quorum of holders who have lost their records can put an abandoned founding to use beside the true cell. | tried without success (proof in the journal) | `known_issue_holders_who_have_lost_their_records_can_put_a_second_founding_to_use` |
| [A40](A40-a-leaked-key-uses-up-every-revocation.md), the rest | No volume moves between two cells that a leaked key has filled. | not reached | `known_issue_a_filled_cell_can_take_on_the_revocations_of_another` |
| [C08](C08-python-aborted-at-exit.md) | A C++ exception that leaves a transaction's body aborts the program. | not reached | `test_known_issue_a_program_outlives_an_exception_in_a_body` |
| [F15](F15-stalled-cell-muted-a-host.md) | A stalled cell can hold up a host's calls to healthy cells, if the host has over a thousand of its programs. | not reached | `known_issue_an_agent_of_very_many_programs_sends_a_stalled_cell_too_little_to_be_muted` |
| [F62](F62-a-withdrawn-revocation-blocks-a-recovery.md) | Holders who wrongly agree to `--revocation-withdrawn` let a thief's log in. | tried without success (proof in the journal) | `known_issue_signers_who_wrongly_call_a_revocation_withdrawn_let_a_forged_log_in` |
| [G23](G23-a-move-slept-after-an-outage.md) | After an outage between cells, a move resumes 16 s to a minute late. | open; the earlier attempt failed, none new | `known_issue_a_batch_is_sent_again_within_seconds_of_an_outages_end` |
| [H17](H17-a-move-into-a-closed-cell.md) | If the new cell closes just as a move begins, neither cell serves the volume until that cell is recovered. | not reached | `known_issue_a_volume_is_served_though_its_new_cell_closes_as_the_move_begins` |
| [H36](H36-an-appending-owner-of-0-3-kept-successors-out.md) | No successor boots beside a bare owner that appends to a log which it has not locked, as those of 0.3 do. | not reached | `known_issue_appends_to_a_log_that_has_no_lock_keep_no_successor_out` |
| [H46](H46-a-lagging-copy-fenced-a-bare-owner.md) | A boot on a sound mirror that lags behind a busy owner is refused as `stale`, which looks like a rollback. | not reached | `known_issue_a_claimant_waits_for_a_sound_copy_that_lags` |
| [H96](H96-a-copy-that-takes-each-file-once-fences.md), J20, J21, J26, J31, H37, H38, H47 | Boots on mirrors, and bare programs that end with `io`. | not reached | See the known issues. |
| [J43](J43-verify-does-not-judge-a-bare-volume.md), L26, H16, N21, U02, V81 | Lesser faults from before 0.5. | not reached | See the known issues. |
| [J64](J64-a-halt-beside-an-old-log-never-ended.md), T71, D05, V82 | Stops and delays of nodes, from before 0.5. | not reached | See the known issues. V82 has none. |
| [J84](J84-spares-closed-a-cell-with-slow-disks.md) | A cell of three closes if a voter and the incoming spare both stop during a change of voters. J80's fix narrows it, and a recovery then loses nothing. | tried without success (proof in the journal) | `known_issue_a_voter_and_a_spare_that_stop_during_a_change_of_voters_close_the_cell` |
| [K03](K03-verdicts-counted-only-the-configs-seats.md), K31 | `status` says CLOSED, and a halt exits 0, while seats that neither the config nor any node in reach knows of still serve. | tried without success (proof in the journal) | `known_issue_seats_that_no_node_in_reach_has_heard_of_are_overlooked` |
| [K101](K101-a-recovery-from-old-logs.md) | A recovery from disks that are all equally old, or forged, loses acked writes, and forks the cell if old nodes still run. | tried without success (proof in the journal) | `known_issue_a_recovery_from_equally_old_disks_loses_acked_writes` |
| [K102](K102-a-log-below-level-5-can-lose-an-acked-frame.md) | Below level 5, a power cut and one spoilt block can lose an acked frame in silence. | fixed for new cells; no fix is possible for a cell of 0.4 until its upgrade ends | `a_new_cell_has_them_from_its_first_checkpoint` |
| [K104](K104-a-revocation-missed-a-cell-that-old-tools-moved-to.md), the rest | A revocation can still be missed if earlier tools also gave the unfinished install, if a cell is recovered from old logs in an unmerged directory, or if the only known tagged cell is compromised. | open; reasoned on paper, nothing built | `limits_that_remain` |
| [K105](K105-a-given-up-cell-gave-a-name-a-second-volume.md), the rest | With 0.4's tools, a compromised cell can give a name a second volume, or capture one after a retirement. | open; no code of this release takes part | `limits_that_remain` |
| [K108](K108-damage-in-the-middle-went-unseen.md) | An owner or a standby went on acking after the middle of a needed file was damaged. | partly fixed | `no_write_is_acked_once_the_next_boot_would_not_find_the_files`, `nothing_is_acked_after_damage_to_the_middle_of_a_closed_file` |
| [K113](K113-a-lost-voter-during-a-change-of-voters-closes-the-cell.md) | A cell stays closed if it loses a voter while another seat's vote is passing on. | not reached | `known_issue_a_cell_of_three_outlives_a_lost_voter_while_another_seats_vote_passes_on` |
| [K117](K117-a-boot-times-out-on-very-slow-disks.md) | With syncs of 2 s, a boot just after the leader's death ends `unavailable` at the default timeout. | not reached | `known_issue_a_boot_after_the_leaders_death_succeeds_on_very_slow_disks` |
| [L71](L71-an-idle-program-is-stranded-by-a-drained-cell.md) | A program that was idle during its move stalls if the old cell stops before `cell give-up` has succeeded. | open; exiting after silence would break P178, nothing built | `known_issue_an_idle_program_follows_its_volume_though_the_old_cell_has_stopped` |
| [L80](L80-a-large-transaction-wedges-a-full-volume.md) | After one large write, a disk of three times the data has no room for a checkpoint, and writes fail until it grows. Deletions of keys now work. | partly fixed | `keys_can_be_deleted_while_no_checkpoint_fits` |
| [M50](M50-a-review-never-got-over-four-seconds.md), D01, D08, J65, F83, A29, N09 | Older, lesser faults. | not reached | None |
| [N03](N03-new-signed-a-name-in-use.md), one cell | In a mesh of one cell, two directories can both sign an unbooted name as new. | open; no fix while a lone cell's manifests are signed offline | `known_issue_a_lone_cell_knows_of_a_name_that_another_directory_has_signed` |
| [N06](N06-one-name-in-two-unicode-forms.md) | A look-alike name got a second volume if the register lacked the first. | fixed, but for an ASCII name whose twin, wholly in another script, only another directory knows | `a_directory_that_lacks_a_name_gives_it_no_twin`, `known_issue_an_ascii_name_is_refused_if_only_the_cell_has_its_twin_in_another_script` |
| [S40](S40-a-drain-signed-for-any-id-that-its-cell-listed.md) | A stale register vouched for a compromised cell in a drain. | fixed, unless the true keeper is down or left out by `--to`/`--among` | `the_register_does_not_vouch_for_a_cell_against_another`, `known_issue_a_drain_doubts_the_register_though_the_cell_that_knows_better_is_down` |
| [T70](T70-reconcile-took-a-view-for-a-receipt.md) | `status` and `order submit` called a revocation enforced before it held. | fixed (`status`: from level 6) | `a_view_alone_does_not_show_that_a_revocation_holds` |
| [V40](V40-a-seat-counted-on-a-member-that-was-gone.md) | A cell that was changing two seats stays closed if the chosen old log is unreadable. | not reached | `known_issue_a_seat_goes_back_to_its_old_member_if_the_chosen_seat_cannot` |
| [V42](V42-resumed-members-split-the-vote.md) | After every node stops at once, calls sometimes wait over 300 ms. | not reached | `known_issue_slow_reads_of_the_logs_hold_up_no_call_after_an_unpaced_stop` |
| [V84](V84-a-test-lost-a-clone.md), R83, K118 to K121, K125, K126, K134, K139, K140 | Weakened tests, unexplained runs, older `Status` lines, and checks that CI skips. | not reached | None |
| [W26](W26-a-move-to-a-lost-cell-blocked-its-source.md) | A move to a lost cell kept its source from being drained or retired. | fixed (TallyguardMoveStuck still fires) | `a_move_to_a_lost_cell_does_not_keep_its_source_from_retiring` |
| [W29](W29-three-long-tests-of-the-simulator-failed.md) | Three of the simulator's long tests failed. | tags: the test's bug, mended. The other two pass with their limits, but probably only as timing has shifted: cause not reached | `cargo test -p tallyguard-sim --lib -- --ignored` |
| [W44](W44-an-agent-loaded-a-half-copied-config.md) | An agent loaded a half-copied config. | fixed (a copy that is killed just at a cell's end still looks whole) | `a_cell_is_added_and_taken_away` |
| [W77](W77-a-stall-of-every-disk-caused-an-election.md) | A stall of every disk caused an election. So can a stall of the network. | partly fixed (X153 is left); the network's half not reached, and has no test | `a_leader_whose_disk_stalls_hands_over_only_to_a_voter_that_has_synced_since` |
| [W77](W77-a-stall-of-every-disk-caused-an-election.md), the network | A short stall of the whole network can cause an election. | not reached | `known_issue_a_short_stall_that_ends_last_on_the_leaders_links_causes_no_election` |
| [X50](X50-a-permit-outlives-a-resume.md) | A permit stays open after its node has resumed. | not a bug, by my reading (ending it could take two voters down; see its journal file) | `a_resumed_member_keeps_its_permit_and_its_recorded_version` |
| [X65](X65-a-rollback-discards-an-objects-change.md) | A repeated SQLAlchemy closure drops a change that was made outside it. | no bug: SQLAlchemy's own backend does the same | `test_sqlalchemy` |
| [X71](X71-a-killed-hooks-command-ran-beside-the-next-rollout.md) | A killed hook's command ran on beside the next rollout. | partly fixed (not if that command has its own standard input; no test of that) | `nor_while_a_command_of_a_killed_hook_does` |
| [X73](X73-a-keeper-of-0.5-still-loses-its-baton.md) | A stalled keeper of 0.5 still loses its baton if its node is stopped. | fixed once the keepers are restarted (no node can mend it) | as W20 |
| [X102](X102-damage-during-an-owners-own-write.md) | A busy key-value owner takes damage that comes during its own write to a log for that write, and acks on. | tried without success | `known_issue_damage_that_comes_during_the_owners_own_write_stops_the_next` |
| [X113](X113-an-older-sqlite-added-other-digits-to-an-image.md) | Real numbers that an older SQLite puts into an image as text are not found by the same numbers after `restore`. | tried without success | `known_issue_a_text_key_that_an_older_sqlite_made_of_a_real_in_an_image_is_found_by_that_real` |
| [X135](X135-touch-ends-an-owner-of-a-huge-file.md) | `touch` ends a bare owner with `io`, if an earlier launch's file is over 64 MiB or was still open at the takeover. | tried without success | `known_issue_an_owner_goes_on_when_an_earlier_launchs_huge_file_is_touched` |
| [X136](X136-a-hung-owner-on-a-narrower-address.md) | A hung owner keeps every connection from a successor that listens on a wider address. | not reached | `known_issue_a_newer_listener_on_a_wider_address_gets_every_connection` |
| [X146](X146-boots-hang-beside-two-survivors.md) | Beside two nodes that have outlived a recovery, some boots hang until their timeout. | not reached | None |
| [X151](X151-a-keeper-that-stops-beside-a-hung-disk-blocks-the-next.md) | A keeper that is stopped beside a hung disk never ends, and no other can start. | not reached | none in the project (needs a frozen file system) |
| [X153](X153-a-stall-of-every-disk-can-end-in-an-election.md) | A stall of every disk can still cause an election as it ends. | not reached | `known_issue_a_stall_of_every_disk_keeps_a_leader_whose_disk_comes_back_last` |
| [X164](X164-readers-wait-beside-an-index-whose-function-fails.md) | Beside an old index whose function keeps failing, a new reader waits for the write lock. | not reached | `known_issue_a_reader_waits_for_no_writer_beside_an_index_whose_function_keeps_failing` |
| [X173](X173-a-recopied-directory-loads-half-a-config.md) | After its mesh directory is removed and copied anew, an agent can load half a config. | not reached | None |
| [X174](X174-a-second-panic-excuses-a-crash.md) | In `bench`, a panic that killed nothing excuses a real crash. | not reached | None |
| [X191](X191-a-reused-savepoint-needs-a-rollback.md) | A failed transaction that has reused a savepoint's name needs a `ROLLBACK`. | not reached | None |
| [X195](X195-sound-indexes-are-avoided-too.md) | While any old index is avoided, sound `UNIQUE` generated columns are scanned. | not reached | None |
| [X201](X201-apply-carries-out-a-deleted-revocation.md) | `recover apply` carries out a signed plan's withdrawn revocation once its file is deleted. | not reached | None |
| [X202](X202-a-doubt-stays-on-file.md) | A doubt of a successor stays on file though its logs bear it out. | not reached | None |
| [X210](X210-a-repeated-write-and-release-save-half.md) | In the sample `sql`, a repeated write and inner `RELEASE` save half a transaction. | not reached | None |
| [X211](X211-two-releases-leave-a-pipe-failed.md) | In the sample `sql`, a failed transaction that ends in two `RELEASE`s of one name stays failed. | not reached | None |
| [X220](X220-a-left-read-only-disk-keeps-a-cell-down.md) | A parked cell stays down if the disk that a waiting node has left is read-only. | not reached | None |
| [A38](A38-a-weak-key-takes-every-order-number.md) | A leaked key took every order number, under a fast clock or from an offline key. | fixed | `a_leader_with_a_fast_clock_lets_no_weaker_key_take_every_number` |
| [A40](A40-a-leaked-key-uses-up-every-revocation.md) | A new cell could be born with no room for a revocation. | fixed | `a_new_key_can_revoke_machines_in_a_cell_that_inherited_from_two_filled_ones` |
| [J80](J80-a-change-of-voters-waited-out-an-outage.md) | A change of voters gave votes to dead spares, and then no recovery could be planned. | fixed | `spares_that_have_just_died_get_no_votes`, `most_of_the_new_voters_lose_their_disks_as_the_change_begins` |
| [K104](K104-a-revocation-missed-a-cell-that-old-tools-moved-to.md) | A revocation missed a half-installed cell to which 0.4's tools had moved a volume. | fixed | `a_cell_itself_sends_nothing_to_one_whose_install_has_not_finished` |
| [K105](K105-a-given-up-cell-gave-a-name-a-second-volume.md) | A given-up cell that ran on gave a tagged name a second volume. | fixed | `a_lone_cell_creates_no_name_that_ends_like_a_tag` |
| [K106](K106-queries-used-an-index-that-was-not-mended.md) | Queries used an old index that could not be made right. | fixed | `no_query_uses_an_index_that_could_not_be_checked`, `nor_a_unique_one_in_which_two_rows_now_have_the_same_key` |
| [K107](K107-an-image-lacked-fts-words.md) | An image from inside a transaction had a malformed FTS index. | fixed | `an_image_from_inside_a_transaction_has_the_words_that_fts_has_yet_to_write`, `a_check_of_an_fts5_table_sees_another_connections_write` |
| [K129](K129-a-liar-excused-any-failed-recovery.md) | In the simulator, a lying disk excused any failure of a recovery. | fixed | `a_lost_cell_leaves_the_other_cells_volumes_to_be_checked` |
| [K130](K130-one-recovery-excused-every-fence.md) | In the simulator, one recovery excused every wrongful fence and unbootable volume. | fixed | `a_recovery_excuses_only_the_fencing_of_its_own_cells_earlier_owners`, `only_its_own_destruction_excuses_a_volume_that_does_not_boot` |
| [K131](K131-a-dropped-baton-passed-in-most-seeds.md) | In over half of the simulator's seeds, a keeper could drop a voter's baton unseen. | fixed | `a_voters_dropped_baton_is_caught_in_a_run_that_may_lose_its_majority` |
| [K132](K132-bench-passed-when-a-node-crashed.md) | `bench` exited 0 when a node crashed by itself. | fixed | `a_node_that_has_crashed_by_itself_fails_the_run`, `a_panic_that_a_fault_has_asked_for_is_no_crash` |
| [L20](L20-a-restore-forked-a-volume-that-had-moved-on.md) | `resend --delivered` passed over given-up cells, and could wind a volume back. | fixed | `no_restore_passes_over_a_cell_that_was_given_up` |
| [L81](L81-kept-files-are-not-counted.md) | A small volume needed up to 18 MiB more than its room after a crash. | fixed | `a_small_volume_stays_within_its_room_after_a_crash_before_a_removal` |
| [N03](N03-new-signed-a-name-in-use.md) | `--new` took for new an unbooted name that another directory had entered. | fixed | `a_name_that_another_directory_entered_is_not_new_before_its_first_boot` |
| [N03](N03-new-signed-a-name-in-use.md), a race | Two directories that had both sent an entry both got the name. | fixed | `of_two_directories_that_both_sent_an_entry_only_one_succeeds` |
| [N07](N07-a-claim-outranked-a-tombstone.md) | One cell's claim to a lost cell's volume was believed. | fixed | `one_cells_claim_to_a_lost_cells_volume_needs_the_operators_word` |
| [N19](N19-a-second-launch-left-nobody-serving.md) | Two volumes of one user that were given one port both got it. | fixed | `another_volume_is_refused_the_port_before_it_claims`, `confined_services_share_a_port_only_on_one_volume`, `test_only_launches_on_one_volume_share_a_port` |
| [O60](O60-a-restarted-minority-was-called-a-majority.md) | `status` named a recovery for restarted spares, while a firewall hid the voters. | fixed | `restarted_nodes_call_for_a_recovery_only_if_the_refusing_seats_could_not_serve` |
| [Q02](Q02-a-late-pending-floor-was-raised-in-silence.md), N04, K08, K33 | A recovery carried out a withdrawn revocation, even one that its holders never saw. | fixed | `but_it_is_not_carried_out_if_it_had_been_withdrawn`, `after_any_withdrawal_a_recovery_waits_for_the_operators_choice` |
| [S20](S20-a-resumed-node-on-a-full-disk-lost-its-baton.md) | SIGTERM to nodes with full disks halted them, and closed the cell. | fixed | `nodes_whose_disks_are_full_park_and_resume_once_there_is_room` |
| [S41](S41-a-client-missed-the-floors-of-a-mesh-directory.md) | A client with only the `floors` folder believed a machine whose revocation was pending. | fixed | `the_folder_that_clients_get_has_a_revocation_that_is_only_pending` |
| [V83](V83-a-parked-majority-is-lost.md) | A late `Forget` erased a voter's baton. | fixed | `a_late_order_to_forget_spares_the_baton_of_a_later_launch` |
| [W1](W1-an-inner-release-ended-a-failed-transaction.md) | An inner `RELEASE` ended a failed transaction, and its rest was saved. | fixed | `the_release_of_a_refused_savepoint_does_not_end_a_failed_transaction`, `nor_does_that_of_the_savepoint_which_has_failed_it` |
| [W2](W2-a-backup-had-the-wrong-page-size.md) | A backup succeeded and was corrupt, unless pages had 4,096 bytes. | fixed | `an_image_is_whole_whatever_page_size_its_connection_has_last_seen` |
| [W3](W3-an-unprepared-write-began-a-transaction.md) | A write that could not be prepared left a transaction open, and later work was lost. | fixed | `a_write_that_cannot_be_prepared_begins_no_transaction`, `test_each_program_ends_as_it_does_with_sqlite3` |
| [W4](W4-a-commit-succeeded-after-a-scripts-had-failed.md) | A commit succeeded straight after a script's had failed. | fixed | `a_commit_after_a_failed_one_gives_its_error_by_whichever_way_either_comes`, `test_no_commit_succeeds_straight_after_a_failed_one` |
| [W5](W5-a-standby-trusted-an-earlier-sync.md) | A standby acked on top of files that had been copied again, and a power cut lost the volume. | fixed | `a_standbys_write_outlasts_a_power_cut_though_its_files_were_copied_again`, `each_sync_of_a_boot_rereads_all_of_a_file_whoever_has_it_locked`, `a_predecessors_repair_that_ends_during_the_boots_sync_stops_no_append` |
| [W6](W6-a-resumed-member-forgot-its-marks.md) | A resumed member forgot its marks, so a recovery took an old log for whole and lost acked writes. | fixed | `hundreds_of_seeds_with_keepers_keep_every_promise_and_reach_their_hard_states`, `audit_first_checkpoint` |
| [W7](W7-a-halt-took-silent-keepers-for-empty-ones.md) | `recover halt` exited 0, and `status` said CLOSED, of a cell whose keepers were only slow. | fixed | `a_cell_whose_keepers_are_slow_is_neither_closed_nor_halted` |
| [W8](W8-proof-check-read-no-floors.md) | `proof check --authority` believed a revoked machine's proof. | fixed | `a_deletion_proof_is_checked_offline_and_any_change_to_it_is_caught`, `a_client_takes_no_mesh_directory_for_one_without_floors` |
| [W9](W9-a-check-believed-any-volume.md) | `proof check` and `attest` believed any volume by default. | fixed | `attest_gives_a_pin_only_for_the_expected_program`, `a_deletion_proof_is_checked_offline_and_any_change_to_it_is_caught` |
| [W10](W10-a-stop-dropped-a-taken-request.md) | A graceful stop dropped a taken request after 10 s, and the right PIN then locked the account. | fixed | `a_stop_waits_for_each_request_that_it_has_taken_however_long_the_mesh_stalls` |
| [W11](W11-a-restored-backup-changed-its-digits.md) | A restored backup turned real numbers into other text. | fixed | `a_database_keeps_its_digits_whichever_sqlite_has_had_its_image` |
| [W12](W12-a-converter-got-other-digits.md) | A converter read an old database's 0.3 as 0.30000000000000004. | fixed | `test_a_converter_gets_the_text_that_its_database_makes_of_a_real` |
| [W13](W13-a-closure-that-closed-its-tx-committed.md) | A closure that tried to close its `tx` committed. | fixed | `a_closure_that_tries_to_close_its_tx_writes_nothing` |
| [W14](W14-an-asyncio-close-dropped-sql-calls.md) | An `asyncio` volume's `close` dropped the SQL calls in flight. | fixed | `test_a_volumes_close_waits_for_the_earlier_sql_calls` |
| [W15](W15-a-host-added-code-to-a-pack.md) | A host ran its own code in a pack. | fixed | `test_no_library_searches_a_folder_of_the_hosts` |
| [W16](W16-give-up-called-a-serving-cell-lost.md) | `cell give-up --lost` accepted a recovered cell that serves. | fixed | `a_cell_that_a_colleague_has_recovered_is_not_given_up_as_lost` |
| [W17](W17-rollout-passed-a-crashing-canary.md) | `rollout` passed a canary whose nodes all kept crashing. | fixed | `a_canary_whose_nodes_crash_together_and_resume_stops_the_rollout` |
| [W18](W18-a-rebalance-ignored-a-later-cordon-or-floor.md) | A running rebalance ignored a later cordon or floor. | fixed | `a_rebalance_stops_once_its_new_cell_is_cordoned_or_full_or_has_a_higher_floor` |
| [W19](W19-a-merge-took-damaged-files.md) | `config merge` copied in damaged files. | fixed | `a_trusted_copy_with_a_damaged_file_changes_nothing` |
| [W20](W20-a-stalled-keeper-lost-its-baton.md) | A keeper that stalled for a few seconds lost its baton. | fixed | `a_keeper_that_stalls_as_its_node_wants_the_baton_loses_nothing` |
| [W21](W21-stops-during-a-resume-filled-the-disk.md) | Stops during a resume filled the disk, so the node never started. | fixed | `a_member_resumes_on_a_disk_that_its_unfinished_resumes_have_filled` |
| [W22](W22-a-hung-owner-kept-half-the-connections.md) | After a takeover, the paused owner still got half of all new connections. | fixed | `a_hung_owner_gets_no_connection_once_its_standby_serves`, `the_newest_listener_gets_every_connection` |
| [W23](W23-datagrams-hid-a-dead-connection.md) | Datagrams hid a dead connection to a gateway, and nothing booted. | fixed | `replies_by_datagram_do_not_keep_an_agent_on_a_dead_connection` |
| [W24](W24-a-standby-held-removed-files.md) | A standby held its owner's removed files open, which filled the disk. | fixed | `a_standby_keeps_no_file_open_whose_room_its_owner_may_need`, `a_write_waits_for_the_room_of_a_removed_file_that_a_standby_is_reading` |
| [W25](W25-a-strict-umask-stranded-the-standby.md) | `volume promote` under a strict umask failed, and the standby then never took over. | fixed | `a_promotion_can_be_read_by_the_standbys_user_whatever_the_umask` |
| [W27](W27-a-stuck-move-waited-for-an-unrelated-cell.md) | A stuck move waited for an unrelated cell. | fixed | `a_stuck_move_is_finished_while_an_unrelated_cell_is_down` |
| [W28](W28-a-half-installed-cell-took-volumes.md) | A half-installed cell took volumes. | fixed | `holders_may_enrol_in_copies_of_their_own` |
| [W30](W30-a-lockout-never-ended-in-a-full-volume.md) | In a full volume, `limiter`'s lockout never ended. | fixed | `a_volume_with_no_room_for_a_timer_still_judges_the_last_attempt_and_ends_each_lockout_in_time` |
| [W31](W31-a-burst-of-callers-was-reset.md) | In a burst of 400 connections from a named caller, a third were cut. | fixed | `a_crowd_of_strangers_keeps_no_caller_out` |
| [W32](W32-a-temporary-table-locked-out-writers.md) | A write to a temporary table locked out every other writer. | fixed | `only_a_write_to_the_sealed_database_takes_its_lock` |
| [W33](W33-two-retired-cells-could-not-be-given-up-elsewhere.md) | A second workstation could not give up two retired cells. | fixed | `silent_retired_cells_are_given_up_only_after_a_directory_that_heard_them` |
| [W34](W34-a-cordon-forgot-the-limit-on-records.md) | A cordon forgot the limit on records. | fixed | `the_end_of_a_cordon_lifts_no_limit` |
| [W35](W35-a-check-refused-a-true-pack.md) | `proof check --image` and `attest --image` refused a true pack. | fixed | `a_proof_shows_and_pins_all_that_its_program_ran` |
| [W36](W36-a-stuck-log-stranded-the-standby.md) | A standby whose standard error was a full pipe never took over. | fixed | `a_standby_takes_over_though_nobody_reads_its_log` |
| [W37](W37-a-carriage-return-made-a-twin.md) | A name with a carriage return signed an empty twin. | fixed | `a_stray_line_end_or_space_makes_no_twin` |
| [W38](W38-rollout-skipped-nodes-that-were-taken-back.md) | A resumed `rollout` skipped nodes that had been taken back. | fixed | `a_node_that_restarts_after_its_cell_is_done_stops_the_rollout_and_is_done_again` |
| [W39](W39-rollout-took-an-old-keeper-for-a-new-one.md) | `rollout` took an old keeper for its successor. | fixed | `a_keeper_is_done_only_while_the_one_that_its_hook_started_runs` |
| [W40](W40-an-ended-lockout-refused-a-first-guess.md) | A lockout that had ended refused each launch's first guess. | fixed | `a_launch_knows_at_once_that_a_wait_has_ended` |
| [W41](W41-a-pack-called-a-changed-file-not-modified.md) | Django in a pack answered "not modified" for a changed file. | fixed | `test_a_packed_file_is_no_older_than_its_launch` |
| [W42](W42-a-stopped-rollouts-hook-ran-beside-the-next.md) | A stopped rollout's hook ran beside the next rollout, so two seats were down. | fixed | `no_rollout_touches_a_cell_while_a_stopped_ones_hook_still_runs` |
| [W43](W43-a-reload-dropped-a-link-for-a-name-with-no-address.md) | A reload dropped a working link for a name with no address. | fixed | `a_name_with_no_address_displaces_nothing_and_holds_up_no_other_change` |
| [W45](W45-a-pack-dropped-an-empty-folder.md) | A pack dropped an empty folder. | fixed | `test_a_pack_has_its_empty_folders_and_the_usual_builtins` |
| [W46](W46-a-pack-had-no-exit.md) | A packed program had no `exit`. | fixed | `test_a_pack_has_its_empty_folders_and_the_usual_builtins` |
| [W47](W47-a-draft-outlived-a-returned-seat.md) | `recover` kept a draft though a returned seat showed its logs to be old, and a deleted key signed again. | fixed | `a_seat_that_returns_and_shows_the_plans_logs_old_stops_that_plan` |
| [W48](W48-a-draft-outlived-a-mounted-disk.md) | The same loss, when a seat's true disk was mounted after the draft. | fixed | `a_plan_is_drafted_again_when_a_seat_that_offered_nothing_has_its_disk_back` |
| [W49](W49-backups-outvoted-damaged-logs.md) | Old backups beside damaged logs made a lossy plan with no `--accept-damage`. | fixed | `logs_of_replaced_voters_vouch_for_no_later_log` |
| [W50](W50-a-crash-let-a-node-ack-beside-its-old-log.md) | A node that crashed during a change of disks resumed, and acked beside its old log. | fixed | `a_node_that_crashes_beside_its_old_log_ends_its_member` |
| [W51](W51-a-repeated-sqlalchemy-closure-saved-half.md) | A repeated SQLAlchemy closure saved the debit without the payment. | fixed | `test_sqlalchemy` |
| [W52](W52-djangos-executemany-saved-the-last-row.md) | Django's `executemany` saved a generator's last row every time. | fixed | `test_django` |
| [W53](W53-an-asyncio-write-saved-later-bytes.md) | An acked `asyncio` SQL write saved a buffer's later bytes. | fixed | `test_a_call_saves_the_values_that_it_was_given` |
| [W54](W54-an-asyncio-deletion-ran-late.md) | An `asyncio` `delete_database` ran only when awaited, and erased a later commit. | fixed | `test_a_deletion_of_a_database_has_its_place_among_the_calls`, `test_no_call_overtakes_the_end_of_its_volume` |
| [W55](W55-an-edited-image-passed-for-checked.md) | A copy that was edited in memory came back with a wrong index. | fixed | `an_image_that_was_edited_under_its_stamp_has_its_indexes_checked` |
| [W56](W56-a-busy-immediate-write-left-a-transaction.md) | A busy write under `IMMEDIATE` left a transaction open. | fixed | `a_busy_write_leaves_open_only_a_deferred_transaction_whose_queries_take_no_lock`, `test_a_busy_write_leaves_open_only_a_deferred_transaction` |
| [W57](W57-executemany-from-its-own-cursor-copied-nothing.md) | `executemany` from its own cursor succeeded, and copied nothing. | fixed | `test_executemany_takes_the_rows_of_its_own_cursor` |
| [W58](W58-sqlalchemy-saved-what-was-rolled-back.md) | Under `autocommit=False` with no isolation level, SQLAlchemy saved what was rolled back. | fixed | `test_sqlalchemy_rolls_back_under_autocommit_false_at_any_isolation_level` |
| [W59](W59-an-asyncio-error-in-doubt-had-no-cause.md) | An `asyncio` `executemany` in doubt passed for SQLite's own error. | fixed | `test_a_failure_of_the_volume_is_sqlite3s_error_with_the_true_flags` |
| [W60](W60-order-submit-exited-2-and-carried-the-order-out.md) | `order submit` exited 2, and had carried the order out. | fixed | `on_a_machines_copy_an_order_succeeds_or_is_not_sent` |
| [W61](W61-an-agent-panicked-after-a-reload.md) | An agent panicked after its gateways changed. | fixed | `an_agent_serves_on_through_any_changes_to_its_gateways_and_nodes` |
| [W62](W62-another-user-hung-the-keeper.md) | Any local user could hang a keeper. | fixed | `another_users_call_is_refused_though_it_carries_a_socket_that_never_closes` |
| [W63](W63-a-node-said-that-it-could-park-too-soon.md) | A node said that it could park before it could. | fixed | `a_node_does_not_say_that_it_can_park_while_its_log_would_not_let_it` |
| [W64](W64-a-node-with-a-hung-disk-could-not-be-restarted.md) | A node whose disk hung could not be stopped, or started on another. | fixed | `a_node_whose_process_cannot_end_leaves_its_ports_to_one_on_another_disk` |
| [W65](W65-one-slow-clock-kept-accounts-locked.md) | One slow clock among three time servers kept accounts locked. | fixed | `a_slow_clock_is_outvoted_by_a_far_server` |
| [W66](W66-a-dead-name-server-held-up-the-time.md) | A dead name server held up every time server. | fixed | `a_query_of_the_time_needs_no_name_server_that_it_can_do_without` |
| [W67](W67-a-stuck-log-stopped-the-clock.md) | With a full pipe for standard error, a short outage of time stopped every lockout from ending. | fixed | `a_standby_takes_over_though_nobody_reads_its_log` |
| [W68](W68-a-caller-that-read-nothing-kept-its-place.md) | A caller that stopped reading kept its place in the HTTPS server for ever. | fixed | `a_caller_that_reads_no_answer_loses_its_connection` |
| [W69](W69-a-forked-worker-kept-the-standby-waiting.md) | A forked worker kept the standby waiting after its owner's `close`. | fixed | `the_lock_goes_with_the_mark_though_a_child_of_fork_has_the_file_open` |
| [W70](W70-a-long-pattern-overflowed-the-stack.md) | A long `LIKE` pattern overflowed the stack of the sample `sql`. | fixed | `the_longest_pattern_that_sqlite_takes_is_answered` |
| [W71](W71-a-load-filled-its-own-backlog.md) | A large load filled its own backlog, failed, and kept its room. | fixed | `a_load_waits_for_a_slow_disk_before_it_has_filled_the_backlog` |
| [W72](W72-freed-pages-counted-when-used-again.md) | A large backup could not be restored after its rows were deleted. | fixed | `freed_pages_that_are_used_again_do_not_count_and_nobody_sees_them_before_the_commit` |
| [W73](W73-a-survivor-ended-new-boots.md) | A node that outlived a recovery ended a quarter of new boots. | fixed | `a_welcome_by_a_node_that_has_outlived_a_recovery_only_delays_a_boot` |
| [W74](W74-a-busy-timeout-became-zero.md) | A busy timeout with a decimal point waited for nothing. | fixed | `a_busy_timeout_is_the_number_that_its_pragma_shows` |
| [W75](W75-tiny-chunks-took-much-memory.md) | A body in tiny chunks took 33 times its size in memory. | fixed | `a_body_in_tiny_chunks_takes_little_more_memory_than_its_size` |
| [W76](W76-a-refused-head-had-no-json.md) | A request whose head was refused got no error in JSON. | fixed | `a_bad_slow_or_huge_request_is_told_why_and_costs_no_attempt` |
| [X01](X01-a-recovery-nodes-end-overtook-the-baton.md) | A recovery node's order to end overtook the baton, so the old cell resumed beside its successor. | fixed | `a_recovery_node_ends_a_member_that_parks_while_it_starts` |
| [X20](X20-an-interrupted-call-kept-some-rows.md) | An interrupted `execute_many` kept some rows, with neither flag. | fixed | `an_interrupt_between_the_writes_of_one_call_rolls_back_the_earlier_ones` |
| [X21](X21-pythons-attempt-was-not-in-doubt.md) | Python's `Lockout.attempt` spent an attempt, and failed not in doubt. | fixed | `test_a_failure_of_the_volume_while_a_guess_is_judged_is_in_doubt` |
| [X22](X22-a-standby-overtook-a-launch-that-had-fenced.md) | A standby took the volume from a launch that had just fenced the owner, and that launch failed. | fixed | `the_end_of_a_fenced_owner_leaves_its_timeout_to_the_launch_that_fenced` |
| [X23](X23-a-refused-savepoints-clean-up-ended-the-outer-transaction.md) | From C, a refused savepoint's clean-up ended the outer transaction. | fixed | `the_release_of_a_refused_savepoint_does_not_end_a_failed_transaction` |
| [X24](X24-a-crash-left-a-lockout-unstarted.md) | A crash after `limiter`'s last charge left a lockout that no launch started. | fixed | `the_write_that_spends_the_last_attempt_starts_the_lockout` |
| [X25](X25-a-killed-boot-needed-room-for-a-copy.md) | One kill during a boot stopped every later write, on a disk with no room for a second copy of the largest file. | fixed | `files_that_a_killed_boot_left_in_doubt_need_no_room_for_a_copy` |
| [X40](X40-a-waiver-went-on-from-a-lossy-successor.md) | `recover --waiver` went on from an abandoned successor that lacked acked writes. | fixed | `a_waiver_does_not_go_on_from_an_abandoned_successor_that_lacks_writes` |
| [X41](X41-a-recovery-left-out-a-revocation-for-every-cell.md) | A recovery left out a revocation that was pending for every cell. | fixed | `a_recovery_has_a_revocation_that_was_submitted_to_another_cell` |
| [X42](X42-a-revocation-was-noted-only-in-a-machines-copy.md) | A revocation submitted from a machine's copy never reached the mesh directory. | fixed | the same |
| [X43](X43-a-lost-orders-receipt-blocked-recoveries.md) | A merged receipt for an order that a recovery had lost blocked every later recovery. | fixed | `the_receipt_for_an_order_that_a_recovery_lost_blocks_no_later_recovery` |
| [X44](X44-recover-all-passed-over-a-cell.md) | `recover --all` exited 0 from a directory that lacked a closed cell. | fixed | `all_cells_are_not_called_recovered_from_a_directory_that_lacks_one` |
| [X45](X45-a-recovery-node-missed-its-keeper.md) | A recovery node missed its keeper, the old cell resumed, and the next recovery lost its later writes. | fixed | `a_recovery_node_in_another_directory_still_ends_its_seats_parked_member` |
| [X46](X46-one-confirmation-chose-a-lossy-successor.md) | One holder's confirmation did the same. | fixed | `nor_does_one_holders_confirmation_choose_it` |
| [X47](X47-a-draft-outlived-its-seats.md) | `recover` never asked a seat that was listed after its draft. | fixed | `a_seat_that_is_listed_after_the_draft_is_asked_too` |
| [X48](X48-a-draft-outlived-a-deleted-revocation.md) | `recover` carried out a pending revocation whose file had been deleted after the draft. | fixed | `the_guide_drops_a_draft_once_its_pending_revocation_has_been_deleted` |
| [X49](X49-a-majority-below-the-node-floor-served-on.md) | A node floor was accepted though a majority ran below it, one of them paused. | fixed | `a_voter_that_is_down_counts_against_a_floor_and_a_spare_does_not` |
| [X60](X60-a-scripts-syntax-error-ended-the-instance.md) | A syntax error in a script's last pragma ended the instance. | fixed | `test_a_script_sets_foreign_keys_at_its_ends_or_is_refused` |
| [X61](X61-short-launches-never-stamped-a-second-rule.md) | Short launches never stamped a second rule's spends. | fixed | `a_rule_that_is_made_later_stamps_its_records_and_knows_the_time_too` |
| [X62](X62-a-later-rule-refused-its-first-call.md) | A rule that was made later refused its first call. | fixed | `a_rule_that_is_made_later_stamps_its_records_and_knows_the_time_too` |
| [X63](X63-an-older-launch-gave-a-later-date.md) | Beside the old release, a new pack still answered "not modified". | fixed | `test_a_packed_file_is_no_older_than_its_launch` |
| [X64](X64-a-packed-file-seemed-outdated.md) | A packed file seemed older than its source. | fixed | `test_a_packed_file_is_no_older_than_its_launch` |
| [X70](X70-a-node-resumed-on-an-empty-disk.md) | A waiting node resumed on a new, empty disk, and acked beside its old log. | fixed | `a_waiting_launch_does_not_take_a_new_and_empty_disk_for_the_parked_members` |
| [X72](X72-a-node-parked-with-a-deleted-log.md) | A node parked with a log that had just been deleted (caused by the fix of S20). | fixed | `a_check_finds_deleted_segments_whether_or_not_the_disk_has_failed` |
| [X80](X80-one-lost-floor-locked-other-keys-out.md) | One offline floor that lost its number locked every weaker key out. | fixed | `an_offline_key_that_loses_twice_holds_back_only_the_taker_until_it_gives_an_order` |
| [X81](X81-a-refused-twin-took-every-number.md) | A leaked key took every number by giving the same order first. | fixed | `a_key_cannot_put_off_its_retirement_by_giving_that_order_first` |
| [X82](X82-an-old-redirect-bore-out-a-claim.md) | An old redirect bore out a claim to a lost cell's volume. | fixed | `one_cells_claim_to_a_lost_cells_volume_needs_the_operators_word` |
| [X83](X83-a-program-of-0.5-took-a-lost-record-for-a-new-volume.md) | A program of 0.5 took a lost record for a new volume. | fixed | `a_session_bars_a_tagged_name_only_until_the_cells_state_does` |
| [X84](X84-a-half-installed-cell-took-volumes-from-a-cell-of-0.5.md) | A half-installed cell took volumes from a cell of 0.5. | fixed | `holders_may_enrol_in_copies_of_their_own` |
| [X85](X85-submit-called-a-pending-revocation-not-pending.md) | `order submit` called a pending revocation not pending. | fixed | `no_host_hides_that_a_revocation_is_only_pending` |
| [X86](X86-order-submit-moved-a-program-under-a-later-floor.md) | `order submit` moved a program under a floor that rose during its question. | fixed | `a_submitted_move_stops_at_a_floor_that_rose_during_its_question` |
| [X87](X87-an-old-cordons-note-lifted-a-later-limit.md) | An old cordon's note lifted a later limit. | fixed | `the_end_of_a_cordon_lifts_no_limit` |
| [X88](X88-a-host-made-status-call-a-revocation-enforced.md) | A host made `status` call a revocation enforced. | fixed | `no_host_hides_that_a_revocation_is_only_pending` |
| [X90](X90-a-slow-returned-seat-was-passed-over.md) | A returned seat that answered half a second late was passed over, and a deleted key signed. | fixed | `so_does_one_that_answers_slowly_and_then_goes_away_again` |
| [X91](X91-a-plain-draft-got-past-the-waivers-guard.md) | One plain draft let a waiver go on from the lossy successor again. | fixed | `a_waiver_does_not_go_on_from_an_abandoned_successor_that_lacks_writes` |
| [X92](X92-a-lost-orders-receipt-hid-the-successors.md) | A lost order's receipt kept the successor's out of a merge, and a retired volume came back. | fixed | `nor_does_it_keep_out_the_successors_receipt_of_the_same_number` |
| [X93](X93-a-disproved-plan-was-carried-out.md) | A plan that a returned seat had disproved was carried out once that seat restarted. | fixed | the same test |
| [X94](X94-a-withdrawal-dropped-a-wanted-revocation.md) | Withdrawing another order dropped a wanted revocation. | fixed | `a_withdrawal_drops_no_revocation` |
| [X95](X95-a-withdrawn-revocation-was-called-gone-and-carried-out.md) | A withdrawn revocation was called gone, and a recovery carried it out. | fixed | `after_any_withdrawal_a_recovery_waits_for_the_operators_choice` |
| [X96](X96-a-deleted-revocation-stayed-in-the-clients-floors.md) | A revocation that was taken back stayed in the clients' floors. | fixed | `the_clients_floors_lose_a_revocation_once_its_file_is_deleted` |
| [X97](X97-a-halt-missed-keepers-of-another-directory.md) | `recover halt` exited 0 beside keepers of another data directory. | fixed | `nodes_that_are_started_in_other_directories_than_their_keepers_are_not_called_empty` |
| [X98](X98-a-mistaken-floor-hid-a-merged-one.md) | A mistaken pending floor hid a colleague's lower one from a merge. | fixed | `a_higher_floor_that_is_only_pending_hides_none_of_the_copys` |
| [X100](X100-a-bare-boot-did-not-sync-the-record-of-gaps.md) | A bare boot never synced the record of gaps, and a power cut lost a volume that had just been moved. | fixed | `test_a_launch_that_only_reads_writes_the_files_in_doubt_afresh` |
| [X101](X101-a-bare-owner-missed-cp-a.md) | A bare owner acked on top of closed files that `cp -a` had written again. | fixed | `nothing_is_acked_after_damage_to_the_middle_of_a_closed_file` |
| [X103](X103-a-hard-link-ended-an-owner-with-no-descriptor.md) | After a backup by hard links, a write ended an owner that had no descriptor to spare. | fixed | `an_append_needs_no_descriptor_even_after_a_backup_by_hard_links` |
| [X104](X104-current-floors-lacked-a-pending-revocation.md) | A client with a current copy of `floors` still believed a machine whose revocation was pending. | fixed | `the_folder_that_clients_get_has_a_revocation_that_is_only_pending` |
| [X110](X110-staged-writes-got-an-old-commits-error.md) | Under `autocommit=False`, one failed commit failed every later transaction that only staged. | fixed | `a_commit_of_newly_staged_writes_is_no_retry` |
| [X111](X111-a-refused-release-counted.md) | A refused `RELEASE` counted, so its clean-up ended the outer transaction. | fixed | `a_release_that_the_program_has_seen_fail_leaves_its_savepoint` |
| [X112](X112-readers-waited-beside-an-index-with-duplicates.md) | Beside an old index with duplicates, readers waited for the write lock. | fixed | `a_later_launch_avoids_that_one_too_and_needs_no_lock_for_it` |
| [X114](X114-queries-still-trusted-old-indexes.md) | Queries still trusted an old index in two ways. | fixed | `a_later_launch_avoids_that_one_too_and_needs_no_lock_for_it`, `a_connection_that_lacks_an_old_indexs_function_does_not_search_by_its_other_terms` |
| [X115](X115-duplicates-that-release-0.5-left-were-not-found.md) | A `UNIQUE` index that release 0.5 had mended was never checked for duplicates. | fixed | `a_later_launch_avoids_that_one_too_and_needs_no_lock_for_it` |
| [X116](X116-rolled-back-rows-stayed-on-free-pages.md) | Rows that were rolled back to a savepoint stayed on free pages. | fixed | `rows_that_were_rolled_back_to_a_savepoint_are_not_left_on_free_pages` |
| [X120](X120-a-retry-of-new-signed-a-volume-in-use.md) | A retry of `--new` signed a volume that was in use. | fixed | `a_name_that_was_used_after_a_command_was_cut_off_is_not_new_to_its_retry` |
| [X121](X121-a-bystanders-key-was-locked-out.md) | A key that had taken no number from another was locked out after one order. | fixed | `an_offline_key_that_loses_twice_holds_back_only_the_taker_until_it_gives_an_order` |
| [X122](X122-a-limited-keys-lost-volume-was-called-new.md) | A limited key's lost volume was called new. | fixed | `a_limited_keys_program_compares_its_disk_once_the_cell_awaits_entries` |
| [X123](X123-a-slow-lookup-failed-the-first-query.md) | With a slow name server, each launch's first query of the time failed. | fixed | `a_query_of_the_time_waits_for_a_first_lookup_that_it_needs` |
| [X124](X124-new-refused-a-name-that-it-had-created.md) | `--new` refused a name that it had itself created. | fixed | `two_jobs_in_one_directory_may_share_a_name` |
| [X125](X125-a-relay-lost-sight-of-a-replaced-directory.md) | A relay whose directory was replaced loaded a half-copied config. | fixed | `it_follows_a_directory_that_is_replaced` |
| [X130](X130-status-wiped-a-pending-revocation.md) | `status` wiped a pending revocation from a new copy of `floors` in an older mesh directory. | fixed | `the_folder_that_clients_get_has_a_revocation_that_is_only_pending` |
| [X131](X131-a-stuck-output-kept-a-service-from-serving.md) | An HTTPS standby whose standard output was stuck claimed the volume, and never served. | fixed | `a_successor_serves_though_nobody_reads_its_output` |
| [X132](X132-a-strangers-headers-took-much-memory.md) | A stranger's head of empty headers took 25 times its size in memory. | fixed | `a_bad_slow_or_huge_request_is_told_why_and_costs_no_attempt` |
| [X133](X133-a-mixed-deletion-waited-for-a-checkpoint.md) | While no checkpoint fitted, a deletion still failed if it named an absent key or left a tombstone. | fixed | `keys_can_be_deleted_while_no_checkpoint_fits` |
| [X134](X134-a-repair-in-place-filled-holes.md) | A file in doubt that had a hole could not be repaired on a disk with little room. | fixed | `a_file_in_doubt_needs_no_room_for_its_holes` |
| [X140](X140-a-waiver-gave-up-a-successor-that-served.md) | `recover --waiver` gave up a successor that had served. | fixed | `a_waiver_does_not_give_up_a_successor_that_has_served` |
| [X141](X141-an-older-log-stopped-a-lossless-successor.md) | A returned seat's older log was said to hold more than a lossless successor. | fixed | `an_older_log_that_returns_does_not_stop_a_successor_that_lacks_nothing` |
| [X142](X142-a-refused-successor-was-adopted.md) | With a node down, `recover` went on from the lossy successor that it had just refused. | fixed | `a_refused_successor_stays_refused_while_the_nodes_are_down` |
| [X143](X143-a-new-draft-voided-an-objection.md) | A new draft of a disproved plan voided the objection to it. | fixed | `a_seat_that_has_stopped_a_plan_stops_the_next_if_its_disk_is_gone_again` |
| [X144](X144-another-cells-recovery-passed-a-withdrawal.md) | Another cell's recovery carried out a withdrawn revocation. | fixed | `a_recovery_stops_at_a_revocation_that_was_withdrawn_in_another_cell` |
| [X145](X145-a-draft-outlived-a-merged-withdrawal.md) | A saved draft carried out a revocation whose withdrawal had been merged. | fixed | `and_in_one_that_merges_the_withdrawal_after_its_draft` |
| [X150](X150-a-replaced-node-on-a-hung-disk-kept-its-ports.md) | A node that a spare had replaced kept its ports while its disk hung. | fixed | none in the project (needs a frozen file system) |
| [X152](X152-a-node-resumed-on-a-copy-beside-its-old-log.md) | A waiting node resumed on a copy of its log, and acked beside the old one. | fixed | `a_waiting_launch_that_resumes_on_a_copy_deletes_the_log_on_the_disk_that_it_left` |
| [X160](X160-deleting-a-duplicate-corrupted-its-index.md) | Deleting one of two rows that share a key in a mended index corrupted it. | fixed | `an_index_with_duplicates_outlasts_a_rename_and_the_deletion_of_either_row` |
| [X161](X161-a-release-that-the-mesh-failed-counted.md) | An inner `RELEASE` that the mesh had failed counted, so its retry ended the outer transaction. | fixed | `outside_a_pipe_no_release_ends_a_failed_transaction_that_has_nested_its_name` |
| [X162](X162-a-reader-hid-duplicates-during-the-mending.md) | A reader that connected during the mending marked an index as free of duplicates. | fixed | `a_reader_that_connects_during_the_mending_does_not_hide_its_duplicates` |
| [X163](X163-a-rename-brought-back-an-avoided-index.md) | Renaming a table brought back its avoided index. | fixed | `an_index_with_duplicates_outlasts_a_rename_and_the_deletion_of_either_row` |
| [X165](X165-a-mended-database-stopped-deferring-keys.md) | A database that was once mended switched `defer_foreign_keys` off. | fixed | `a_look_at_a_mended_database_leaves_foreign_keys_deferred` |
| [X166](X166-a-release-that-a-script-skipped-counted.md) | A `RELEASE` that a failed script had skipped counted, so a clean-up ended the outer transaction. | fixed | `outside_a_pipe_no_release_ends_a_failed_transaction_that_has_nested_its_name` |
| [X167](X167-a-long-name-failed-a-loads-commit.md) | In a database with a very long name, a load that also freed pages failed at its commit. | fixed | `the_keys_of_a_long_name_do_not_fail_a_load_that_rewrites_its_rows` |
| [X170](X170-queries-of-the-time-kept-each-other-open.md) | While two names failed to resolve, queries of the time kept each other open. | fixed | `a_query_of_the_time_waits_for_no_other_lookup` |
| [X171](X171-a-lockout-waited-for-a-needless-lookup.md) | After a lost datagram, a lockout waited for a lookup that the quorum did not need. | fixed | `a_query_of_the_time_waits_for_no_other_lookup` |
| [X172](X172-orders-round-a-lost-number-locked-a-key-out.md) | A key with an order on each side of a lost number was locked out. | fixed | `a_key_with_orders_on_both_sides_of_a_lost_number_is_not_held_back` |
| [X190](X190-the-order-of-constraints-hid-a-generated-column.md) | With `UNIQUE` before `NOT NULL` or `AS`, deleting a duplicate still corrupted a mended index. | fixed | `an_index_with_duplicates_outlasts_a_rename_and_the_deletion_of_either_row` |
| [X192](X192-advice-that-could-not-be-followed.md) | The manual said to correct rows that cannot be changed. | fixed | None, since only the manual changed |
| [X193](X193-a-refusal-named-the-wrong-cell.md) | A recovery's refusal named the wrong cell. | fixed | `a_recovery_stops_at_a_revocation_that_was_withdrawn_in_another_cell` |
| [X194](X194-a-slow-lookup-beside-a-dead-server.md) | With one time server down, a slow lookup of another failed each launch's first query. | fixed | `a_query_of_the_time_waits_for_a_first_lookup_that_it_needs` |
| [X196](X196-a-repeated-release-in-a-pipe-saved-half.md) | In the sample `sql`, a repeated inner `RELEASE` saved half a transaction. | fixed | `a_release_that_the_program_has_seen_fail_leaves_its_savepoint` |
| [X200](X200-a-waiver-went-back-and-forth.md) | `recover --waiver` went back and forth between two identities for ever. | fixed | `a_waiver_keeps_that_successor_if_the_old_logs_then_give_no_plan_as_good` |
| [X203](X203-a-waiver-went-back-to-less.md) | `recover --waiver` gave up a lossless successor for old logs that held less. | fixed | `a_waiver_keeps_that_successor_if_the_old_logs_then_give_no_plan_as_good` |
| [Y01](Y01-an-asyncio-script-ignored-foreign-keys.md) | An `asyncio` script's `PRAGMA foreign_keys` was ignored, so a migration deleted rows. | fixed | `test_a_script_sets_foreign_keys_at_its_ends_or_is_refused` |
| [Y02](Y02-a-packed-file-passed-for-missing.md) | Under a limit on file sizes, a packed file passed for a missing one. | fixed | `test_a_packed_file_never_passes_for_a_missing_one` |
| [Y10](Y10-a-killed-recovery-left-its-cell-untagged.md) | A `recover` that was killed just before it tagged the successor then said that nothing was left. | fixed | `a_successor_is_asked_about_its_tag_before_its_plan_is_removed` |
| [Y20](Y20-a-failed-fetch-dropped-the-other-rows.md) | After a row that could not be decoded, a cursor dropped the rest. | fixed | `test_each_program_ends_as_it_does_with_sqlite3` |
