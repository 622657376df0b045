# Twenty tests fail without tools that no page lists

Status: open
Found by: a newcomer who ran the README's tests as an ordinary user

**How it shows.** Without Python, OpenSSL and curl, 20 tests fail, though the page on testing says that such tests are skipped. 22 others failed under
a limit of 1,024 open files, which the cluster tests now raise.

**Cause.** Those tests run their tools with no check.

**The fix to try.** Skip them aloud, as the tests of mounts do.

**Tests.** None, since it is a fault of the tests themselves.
