# Seventeenth check of the promises, of copies

A model that wrote none of the code recorded about 580,000 answered calls of `kv` and `sql` with three copies, in nine runs on real processes with three or six hosts.
**No run lost an acked write, revived a deleted key, had a deposed owner answer, or refused a boot wrongly.** Each volume returned to three copies after each fault.

The faults took one zone after another. Its stores and programs were killed or paused, and its stores' files were wiped, rolled back, cut short, flipped, zeroed or given junk.
Disks filled, and syncs and other calls failed. Some runs also paused the whole cell or a second zone, or kept a zone away until spares stood in. Three runs had a volume of about 100 MB, with segments.
The last two runs came after the fixes.

Load found nothing. [Z140 to Z147](../bugs/README.md) came from reading where two features meet, and from single trials. Z141 lost data, and Z140 rolled a volume back. The runs
probably missed Z141 because a busy volume merges its damaged segments away.

| Copies with | Verdict |
|---|---|
| A recovery that loses writes | Z140 and Z147. The loss of only the very last write goes unnoticed, since no file proves that ack. |
| A retired volume | Z142 |
| A retired cell | Z144 |
| A signer floor | Z145. Its fix was tested without processes, since `dev` cannot retire its key. |
| A revoked machine, `set-program`, a manifest of one copy, a cell's outage | held |
| A full space | Z143 |
| Damage | Z141 and Z146 |
| A change of group, giving a volume copies, `destroy` by a program, a power cut, a cut network | only read, or not tried |

## A second reading of two tests

The tests that [Z101](../bugs/Z101-a-test-assumed-which-seat-starts-a-successor.md) and [Z102](../bugs/Z102-a-test-took-a-crowded-platforms-refusal-for-a-fault.md) changed are as strict as before.
The first still silences one seat that the plan needs, and asserts the same message and code. The second still has 500 half requests taken, and asserts the same launch and the same limit on memory.
