# Twenty tests fail without tools that no page lists

Status: fixed
Found by: a newcomer who ran the README's tests as an ordinary user

**How it showed.** Without Python, OpenSSL and curl, 20 tests fail, though the page on testing says that such tests are skipped. 22 others failed under
a limit of 1,024 open files, which the cluster tests now raise.

**Cause.** Cargo runs a suite's meshes in one process, and nextest does not. CI runs as root with every tool, so it met neither fault.

**Fix.** The cluster tests raise their limit on open files. The README lists the three tools, and the page on testing no longer says that tests skip without them.
Skipping those twenty would have hidden the attacks on Python programs and the tests of the guides' HTTPS.

**Test.** `scripts/check-ordinary-user` runs the tests that name root or another tool as `nobody`, in one process, with 64 files for each thread and only the listed tools on the path.

**Time.** Four of the simulator's slowest tests played their seeds on one thread, and now play the same seeds on all cores.
In CI they had taken 613, 208, 112 and 98 s, at its lowest priority. Run by themselves on a crowded machine they now take 18, 3, 8 and 1 s. Their work is the same, so a machine with two cores gains little.

**What remains.** That script picks its tests by words in their source, so it can miss one that needs root in a new way. Running every test twice would nearly double CI's time.
