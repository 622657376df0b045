# In `bench`, a panic that killed nothing excuses a real crash

Status: open

Found by: the third tester of the cells' fixes. It is the rest of K132.

**How it showed.** A workload asked a paused node to panic twice. A later crash went uncounted, and the run exited 0. Crashes of clones and
agents are not counted either.

**Cause.** It subtracts the panics that were asked for.

**Left to try.** Count the distinct processes that were told to panic. It has no test yet.
