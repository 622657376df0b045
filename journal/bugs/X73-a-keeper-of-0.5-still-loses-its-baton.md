# A stalled keeper of release 0.5 still loses its baton if its node is stopped

Status: fixed once the keepers have been restarted on this release
Found by: the tester of the fix of W20

**How it showed.** A new node asked a paused keeper of 0.5 for its baton, and got SIGTERM. The keeper woke, and sent the baton to nobody. A pause alone did no harm.

**Cause.** That keeper takes no baton back. No node can withdraw a request that it has sent, or wait for ever.

**Fix.** [The keeper's half of the hand-over](../hand-over.md). V83, W62 and half of X01 are in the keeper too. Restarting the keepers is a step of the upgrade.

**Test.** Those of [W20](W20-a-stalled-keeper-lost-its-baton.md).
