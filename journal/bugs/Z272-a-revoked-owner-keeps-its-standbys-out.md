# An idle owner on a revoked host keeps its standbys out

Status: open
Found by: reading takeovers beside revocations

**How it showed.** An idle `kv` with copies ran on one host, with a standby on another. Eight seconds after `order revoke-machine`, the owner still ran and the standby still waited.
A busy owner ends at its next call, and its standby then takes over.

**Cause.** A revocation leaves the record's owner as it is, so the stores go on taking that launch's beats. An idle owner asks the mesh nothing, so it does not learn that it is shut out.
A thief need never stop beating.

**A fix to try.** The cell's answer to a store could name no owner if that owner's machine is revoked. The stores would then end its links, as they do after a recovery.
