# A vanished client's locks are held for ever

Status: open
Found by: a tester of the mount

**How it shows.** A client's machine lost its network within a PostgreSQL transaction. 150 s later the row was still locked, and no timer ran.

**Cause.** Neither end of the tunnel sets a keepalive. The program's own probes go to the gate, which always answers.

**The fix to try.** Set a keepalive and a user timeout at the gate and at the proxy.

**Test.** `known_issue_a_gate_keeps_watch_on_a_silent_client`.
