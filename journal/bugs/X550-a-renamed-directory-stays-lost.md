# A node stays `lost` though a link leads to its renamed directory

Status: open

Found by: the tester of the core.

**How it showed.** On a majority the cell acked nothing, and SIGTERM then closed it. Release 0.5 has it too.

**Cause.** The log checks its directory by name, but the supervisor follows only a change of inode.

**Test.** None in the project.

**Undone.** 50daee0b has a fix and its test. It was taken out of release 0.6, since no tester had tried it.
