# A root halt that stopped every voter exited 3 beside dead spares

Status: not a bug; its fix was undone

Found by: a tester of the fixes to recovery

**How it showed.** Three voters halted and two spares were down. The command said that the silent seats could be a majority.

**Tried.** Exiting 0 once most voters of a signed review had halted. That caused G11: halts do not land at once, so a silent spare
can take a vote in between. The silent seats really could be a majority, and exit 3 is the true answer.

**Read again.** The manual gives exit 3 for exactly this, and G11's test holds it.
