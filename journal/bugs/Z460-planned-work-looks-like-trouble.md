# A planned stop shuts PostgreSQL, and ordinary work raises alerts for attacks

Status: fixed
Found by: a new user who put the manual into production

**How it showed.** With one idle client, `systemctl restart` shut PostgreSQL for 11 s. 14 of 15 handovers with two standbys raised the counter of
`TallyguardInstanceFenced`. An honest recovery raised `TallyguardForgedAnswers`.

**Cause.** The unit sends SIGTERM, on which PostgreSQL waits for its clients. The alert for clones counted `claim_lost`, which a standby causes when it loses the race to another.
Between a recovery's opening and its confirmation, every node answers that it has no activation yet. Stores and programs complain of that answer, and relays counted each complaint as a forgery.

**Fix.** The guide's script turns SIGTERM into SIGINT. The alert leaves lost claims out: such a launch never ran, and a clone that wins still causes `fenced`.
A relay does not count a complaint of that one answer. It still turns the client to another node, since the answer is unsigned and a liar could give it for ever.

**Tests.** `the_units_stop_gives_postgresql_a_fast_shutdown`, `a_fencing_raises_the_alert_for_clones_and_a_lost_race_does_not`,
`a_cell_that_awaits_its_activation_is_counted_as_no_forger`, and `scripts/check-guide`, which checks those counters after handovers,
an upgrade, a drain and a recovery.

**Cost.** PostgreSQL is now the script's child, so from Linux 6.15 a host can read its exit code, as it could its backends'. That code depends on no secret.

**What failed.** The report guessed at the last arm of the stores' handshake. A recovery whose holders signed at once showed no complaint, and one with a pause of 12 s showed 18 on each host.
`KillSignal=SIGINT` in the units would have broken programs that handle only SIGTERM.

**What its tester tried.** The guide's PostgreSQL stopped within 0.3 s beside a running query, four times. One of 16 early stops and kills, sent within 0.15 s of the launch, took the whole 10 s and lost nothing; the alerts were not tried.
