# A proxy keeps clients on a replaced launch

Status: fixed
Found by: a tester of the mount

**How it shows.** A hung owner was replaced at the same address, and a waiting request had no reset after 75 s. While another of a proxy's hosts was
dark, it found a restarted program only after 29 s.

**Cause.** `watch_for_successors` knocks only at other addresses than the known launch's. `attest_again` holds its lock until the dark address has
timed out.

**Fix.** In `OwnerSearch`, one watcher for each address does all the attesting, and connections only wait for its news. It makes a handshake with the known launch each second, and attests if another key answers.
A look that hangs holds up neither the next one nor any other address. A reader of the output leaves a replaced launch too. See [the options](../silent-peers.md).

**Tests.** `a_proxy_leaves_a_silent_owner_for_its_successor_at_the_same_address`, `a_reader_of_the_output_leaves_a_silent_owner_too` and `a_dark_host_hides_no_restart_from_a_client_that_came_in_the_gap`.
In the tester's script the reset came after 0.8 s.

**Cost.** One handshake a second for each proxy. A client that is still reading the last replies of a launch is reset within a second of the next launch, where before that took a new connection.

**What its tester tried.** Proxies of both releases carried about 77,000 increments through 40 kills, freezes and takeovers of gates of both releases. No value was repeated or out of order, every lost connection was a reset, and the new proxy found each launch within a second.
