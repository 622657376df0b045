# A recovery takes a new zone beyond ASCII

Status: open
Found by: a second reading of the rules for new names, with a script on real processes

**How it showed.** A seat's zone was changed to `Zürich` in the config of a closed cell. `recover` planned with it, and the successor has that zone.

**Cause.** A plan takes its seats from the config. The check for new zones asks the running cell which zones it has, and a closed cell cannot answer.

**Fix.** None yet. The zones in use would have to come from the logs, since a wrong refusal would keep a cell closed. Two zones of one cell that look alike are still refused, so no place can hold a majority unnoticed.

**Test.** `known_issue_a_recovery_takes_no_new_zone_beyond_ascii`.
