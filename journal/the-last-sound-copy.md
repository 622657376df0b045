# The last sound copy

Release 0.7 let go of memory, files and pending checks for want of bad news. A spill removed its logs for a segment that it had checked minutes
before (Z414). The scrub forgot a check that could not run (Z415), and an error wiped the state in the middle of a healing (Z43). The rule is now that
each of these goes only on a positive answer.

## New segments

| Option | Verdict |
|---|---|
| Check before the record that lists the segment | The ack can then wait through an outage. A script damages the file in that wait. |
| Check after the ack, and undo the step if that fails | It needs a second list of runs, another record and another ack. Later steps may have built on the step, and spills and merges would each need their own way back. |
| Keep the segment's bytes in memory until the verdict | Up to 170 MiB more at a first spill |
| **Check after the ack, and make the same file again** | Chosen. The head stays true, so nothing is undone and the mesh is not needed. |

A segment is fixed by its key, its sizes and its entries. Its *recipe* has the first two, its range of keys, and the few input segments that overlap
that range. It keeps those as an encoded list. The segments themselves would count as having a reader, and so stay listed for another round.

The second copy uses the first one's key and nonces. So it is made whole in memory, and compared with the listed hash before a byte leaves. It is
written in place. To remove the file first would turn a passing read error, followed by a crash, into a loss.

The check is a `statx` unless the file has changed. Damage beneath the file system in that wait is left to the scrub. A crash between the ack and the
check still leaves a head that lists a damaged file. No order of steps avoids that, since the advance is already on its way when the damage comes.

## Errors during a healing

| Option | Verdict |
|---|---|
| End at once | It wipes the only sound copy. |
| Stall the calls until the volume has healed | A dropped write or a failed sync would go unreported for as long as the disk is full. |
| **Fail the calls, heal, and then end** | Chosen. No caller hears of an ack after the error. |

A retry after a failed sync is sound here, because each attempt writes new files. The instance still ends at once if it is fenced, if its directory has
gone or another volume has taken a file's name, or if a recovery leaves it no claim. In those cases it has nowhere to heal.
