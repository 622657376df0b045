# A proxy dialled the old address of a name that had moved

Status: fixed
Found by: a tester of the fix of Z447, which brought it

**How it showed.** A gate and its name moved to another address. The proxy's next client waited 30 s if the old host was dead, and was reset if the name server took 80 ms.

**Cause.** A dial began a lookup, but stayed with the address that it already knew. An attestation gave the lookup only 50 ms.

**Fix.** A dial turns to the new address as soon as the lookup gives one. An attestation tries the old address for up to 2 s while a lookup is under way, and then whatever is known.
So while a name server hangs, an attestation of a host that refuses takes 2 s to fail.

**Test.** `a_proxys_first_connection_follows_a_name_that_has_moved` fails without the fix. Only the tester's script covers the dead host, where the wait fell to 0.02 s.

**What its tester tried.** A proxy's first client was served within 0.1 s after the name moved, whether the old gate refused, dropped packets or was paused. `attest` was only read.
