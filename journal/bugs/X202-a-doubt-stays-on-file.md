# A doubt of a successor stays on file though its logs bear it out

Status: open

Found by: the third tester of the recovery's fixes. The fix of X142 caused it.

**How it showed.** One early `recover` ran before every seat was up. A later one, with the intact logs of the plan on offer, warned of loss
and asked for `--accept-damage`. Nothing is lost, and X142 was worse.

**Cause.** With no older log on offer, `weigh_successor` gives no verdict, so the one on file stands.

**Left to try.** Give `BorneOut` whenever the logs that were read are an intact majority. It has no test yet.
