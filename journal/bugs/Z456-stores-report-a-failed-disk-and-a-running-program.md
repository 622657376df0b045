# Stores reported a failed disk or a running program that was none

Status: fixed
Found by: a tester of the project's outside assumptions

**How it showed.** One `cp -al` gave each store a disk failure, and a `chmod -R` every 3 s failed a write. 90 s after a host had lost power, `volume
copies` said that the program ran there.

**Cause.** A write failed when a log's change time had moved. A store named the owner by its link, and not by what came on that.

**Fix.** The shelf writes to a log whose change time alone has moved, and says so. The store reads the log again before it vouches for another record, and counts a failure only if a record is
gone. It names an owner only if that has sent something in the last 15 s.

Two simpler fixes were dropped on paper. Comparing only the log's last bytes misses a damaged backup that was restored in place. Reading the log again at once forgets half a record, and if
every host is touched together, no peer has the rest either. So the store waits for the record's end, and keeps its old index if the new one ends alike.

**Tests.** `a_log_with_a_new_mode_or_link_takes_an_append_and_is_said_to_be_touched_once`, `a_log_that_every_host_touches_before_every_piece_costs_no_link_and_no_disk_failure`,
`a_log_that_was_restored_in_place_gives_no_false_receipt`, which catches the planted bug `StoreBelievesATouchedLog`, and `a_store_names_no_owner_whose_beats_have_long_stopped`.

**Cost.** The first write after such a change waits for one reading of the log. A `chmod` that changes no mode still looks like a restore to a segment, so the store hashes those again
before its next receipt.

**What its tester tried.** `chmod -R`, `chown -R` and `cp -al` on all three stores, several times a second under small and large writes, cost no write and no disk failure, and two logs that were restored in place gave no ack. An idle owner was still named after 40 s, and a frozen one was not after 18 s.
