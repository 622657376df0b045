# An idle spare passed for a host with the new export

Status: fixed
Found by: a tester of the core, in the fix of [Z594](Z594-hosts-that-missed-a-drain-vouch-for-the-old-state.md)

**How it showed.** It is Z594 again, with one empty spare that could not reach the cell. The old manifest booted past a lost drain, and a deleted key was back.

**Cause.** A store spoke only if it knew that its export was old, so silence was good news. An idle spare answers a boot with no reading, and so may never have met the successor. A store of release 0.7 is silent too.

**Fix.** A boot takes every export for old until the store says otherwise. A store says so only once it has read the head since the boot's question, from a cell that its export lists. It tells each boot whenever its news changes.

| Weighed and not built | Why not |
|---|---|
| The store names its export's identities, and the boot compares | After a move, the boot does not know which cell was recovered. |
| Stores of release 0.7 count by silence | They say nothing of a drain either, so one of them would open the same hole. |
| An idle spare reads the head at every boot | Each zone has a home, which does. |

**Test.** `a_spare_that_has_not_read_the_head_does_not_pass_for_a_host_with_the_new_export`, with the planted bug `UnaskedStoreHasTheExport`.

**Cost.** Each home sends a boot two more messages of a few bytes, and each spare one. After a recovery with some store away, a new program waits until a home in the two whole zones has both this release and the new export. A spare's word comes only with its next reading.

**What its tester tried.** Its script passes, and programs of 0.7 carry on beside new stores. A volume that is moved back out of the recovered cell still boots past a lost drain, since the stores never meet the successor (Z1071).
