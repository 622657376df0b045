# A link from a left path to another directory keeps a node in `old_log`

Status: open

Found by: the tester of the last three fixes.

**How it showed.** The cell stayed down through restarts. This is the rest of X520.

**Cause.** By reading, a linked path leaves the list only if it leads to the data directory itself.

**Fix.** None yet. To try: drop it if its target has no log.

**Test.** None in the project. The finder's script shows it.

**Undone.** 14f66bbc has a fix and its test. It was taken out of release 0.6, since no tester had tried it.
