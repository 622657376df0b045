# Stores report a failed disk or a running program that is none

Status: open
Found by: a tester of the project's outside assumptions

**How it shows.** One `cp -al` gave each store a disk failure, and a `chmod -R` every 3 s failed a write. 90 s after a host had lost power, `volume
copies` said that the program ran there.

**Cause.** `VolumeShelf::write` fails when a log's change time has moved. `Replica::owners_machine` goes by the link, and not by its beats.

**The fix to try.** Read the log again, and count nothing if it is the same. Go by the last beat.

**Tests.** `known_issue_a_store_names_no_owner_whose_beats_have_long_stopped` and `known_issue_a_log_whose_mode_has_changed_takes_an_append`.
