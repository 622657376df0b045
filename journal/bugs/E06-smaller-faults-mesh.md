# Smaller faults of the mesh and the tools, which had only been read

Status: fixed, but for two leads that break no promise

Found by: the review of release 0.3, by reading.

| Suspicion | Outcome |
|---|---|
| A hostile voter floods its peers' disks with rounds, until they stop serving | **Shown, and fixed.** Each coordinator may have 4 MiB of a voter's 32 MiB backlog, and asks again for the rest. An honest one meets that only while the voter's disk stalls. `a_coordinator_that_repeats_a_round_without_end_stops_no_voter_from_serving` |
| A deposed leader signs a frozen order's provisional `Ok`, if a snapshot and a commit come together | **Shown in a unit test, and fixed.** An entry of a later term abandons the proposals first. `a_deposed_leader_signs_no_outcome_that_it_saw_before_a_snapshot` |
| `status --json` gives a replaced identity as `id`, which the manual says to pass to `--identity` | **Shown, and fixed.** It is null for a superseded cell. `an_old_copy_of_the_directory_pins_nothing_to_the_replaced_identity` |
| One forged challenge makes a halt order that no node of 0.2 obeys | **Shown, and fixed.** The order has the form that more of the seats ask for. `one_host_does_not_choose_the_form_of_a_halt_order` |
| A running program takes a retired key's word for a recovery, and exits 3 | **Shown, and fixed.** It believes no older key than signed its manifest, as at a boot. If such a key activates a true successor, the program's calls time out until a newer one has activated it again. `a_running_program_takes_no_older_keys_word_for_a_recovery` |
| `order move` goes on though the new cell did not answer, and a move cannot be called back | **True, and fixed as H17.** A cell that closes just after that check holds the move up until its recovery. Calling a move back would fork the volume if it had arrived, and the manual says so |
| The tips of a recovery may not fit one peer message of 1 GiB | **Not a stop.** A tip takes about 65 bytes, and is folded once its volume is idle, so that takes 16 million volumes that are all being written. A plan that names the seat with `--without` carries its tips in parts, with no limit (A05). By reading only |
| The node's thread for its host's instructions ends at one bad message | **True, and harmless.** Only that node's own supervisor writes there, and it could as well stop the node. By reading only |
| A swapped certificate makes `latest::check` say "out of date" | Needs two charters with one key, which A04 ended |
| `TALLYGUARD_CELL` narrows a revocation | Fixed as A36 |
| A damaged frame ends a log unseen; an unreadable checkpoint is passed over | Fixed as A08 |
| One host's refusal of a halt is exit 1 | Fixed as B01 |
| One node's metrics silence or fire an alert | Fixed as B04 |
| A merge brings back old notes of unanswered orders | Fixed as A19: `config merge` never takes them |
| A dangling link counts as an empty directory; manifests are renamed with no sync; the register does not sync again after a failure; an error of the key's memory is ignored | Fixed since, in `document::exists`, `manifests::write_all`, the register's `save` and `latest::check_before_pinning` |
