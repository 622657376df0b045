# A program's link slept on after a silent outage

Status: fixed

Found by: a tester, by reading

**How it showed.** Every packet to the agent's port was dropped for 30 s. A waiting write was acked 24 s after the network was back. It needs
a network or a firewall between a program and its agent.

**Cause.** The link had no timeout, and TCP doubles its pause between retransmissions, up to two minutes.

**Fix.** The socket has a `TCP_USER_TIMEOUT` of 5 s. The link then dials again, as after any other break.

**Test.** `a_link_dials_again_when_its_bytes_are_not_taken`, in `crates/sdk/tests/volume/real_io.rs`. It fills the window, which needs no
privilege and meets the same timer.

**Cost.** A program also dials again if its agent leaves a full socket unread for 5 s. It then resends what was unanswered.
