# A planned stop shuts PostgreSQL, and ordinary work raises alerts for attacks

Status: open
Found by: a new user who put the manual into production

**How it shows.** With one idle client, `systemctl restart` shut PostgreSQL for 11 s. 14 of 15 handovers with two standbys raised the counter of
`TallyguardInstanceFenced`. An honest recovery raised `TallyguardForgedAnswers`.

**Cause.** The unit sends SIGTERM, on which PostgreSQL waits for its clients. The standby that loses the race counts as `claim_lost`. The complaints
may come from the stores' handshake, which was only read.

**The fix to try.** Have the guide's script turn SIGTERM into SIGINT. Count neither event, and test that every runbook leaves those alerts quiet.

**Test.** `known_issue_the_units_stop_gives_postgresql_a_fast_shutdown`. None shows the alerts.
