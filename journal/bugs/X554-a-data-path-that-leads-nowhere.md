# Nothing warns of a data path that leads nowhere

Status: open

Found by: the tester of the core.

**How it showed.** The path was linked to a missing directory, and the node could not restart. Release 0.5 has it too.

**Cause.** The check for obstacles to a restart does not open that path.

**Test.** None in the project.

**Undone.** e70bbecd has a fix and its test. It was taken out of release 0.6, since no tester had tried it.
