# A store that the cell refuses was counted

Status: fixed
Found by: revoking a host's machine, and raising the floor on stores, on real processes

**How it showed.** `volume copies` still said 3, `status` called the store up, and `stores safe-to-stop` let a second host go. Every boot then ended `unavailable`.

**Cause.** The tools took the store's word that it holds the head. But a cell tells such a store no head, so it can accept no new owner.

**Fix.** The tools count a store as down if the floors on file shut it out. They judge that themselves, since a revoked machine's word is worth nothing.

**Tests.** `a_revoked_host_gets_no_new_volume_and_loses_its_place` and `a_retired_store_is_believed_by_no_cell_and_by_no_later_manifest`
