# Beside a hung launch, a takeover could steer every connection to a filler socket

Status: fixed, by undoing its cause

Found by: the tester of the fixes to takeovers. The second fix of W22 caused it, and no release has it.

**How it showed.** In 4 of 92 takeovers the new owner answered nobody.

**Cause.** The fenced owner closed its listener between the count and the first filler, which then got the filter's number.

**Fix.** The fillers are gone. The older listeners are now counted before the new one listens, so a close in between cannot aim the filter at one of them either.

**Test.** None of its own, since the code is gone. `the_newest_listener_gets_every_connection` covers the count.

**Cost.** [The rest of W22](W22-a-hung-owner-kept-half-the-connections.md) is open again.
