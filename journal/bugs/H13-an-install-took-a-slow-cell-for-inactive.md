# An install took a slow cell for an inactive one, and carried out a withdrawn revocation

Status: fixed

Found by: a tester, by reading; a developer then showed it with real processes

**Cause.** With no receipt of the activation in the directory, [F72](F72-install-carries-out-a-withdrawn-revocation.md) gave the
challenge 2 s, and took silence for an identity that was not active.

**Fix.** It counts as inactive only if most of its voters say so. With neither that nor an answer, the command exits 3.

**Test.** `an_install_with_no_receipt_takes_no_slow_or_silent_cell_for_an_inactive_one`, in `recovery/orders.rs`.

**Cost.** A founding or recovery that has a floor to raise needs the statuses of most voters.

**Seen to fail.** With a failed challenge taken for an inactive identity.
