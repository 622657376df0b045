# After its mesh directory is removed and copied anew, an agent can load half a config

Status: open

Found by: the third tester of the cells' fixes. It is the rest of W44 and X125.

**How it showed.** The copy stalled for 13 s at a cell's end. The agent dropped the next cell, and a write failed.

**Cause.** The relay watches the new directory only from its next reading, and so misses that the file is open.

**Left to try.** Keep a dropped cell while programs still use it. It has no test yet.
