# A proxy keeps clients on a replaced launch

Status: open
Found by: a tester of the mount

**How it shows.** A hung owner was replaced at the same address, and a waiting request had no reset after 75 s. While another of a proxy's hosts was
dark, it found a restarted program only after 29 s.

**Cause.** `watch_for_successors` knocks only at other addresses than the known launch's. `attest_again` holds its lock until the dark address has
timed out.

**The fix to try.** Let one watcher for each address, the known one included, do all the attesting.

**Test.** `known_issue_a_proxy_leaves_a_silent_owner_for_its_successor_at_the_same_address`. None shows the dark host.
