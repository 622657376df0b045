# A node that a spare had replaced kept its ports while its disk hung

Status: fixed
Found by: the tester of the fix of W64

**How it showed.** The node exited by itself, its process stayed, and each launch on a sound disk found the ports in use.

**Cause.** Only a stop shut the listeners, and not the exit of a node that was replaced or halted.

**Fix.** Those exits shut them too.

**Test.** None in the project, since it takes a frozen file system. The tester's case passes.

**Cost.** None.
