# The disk that a recovery node has now

## The problem

Release 0.6 lost an acked deletion in two ways, each by acting on an old look at a disk.

- The mesh directory noted a seat that offered no log of a successor as "unreadable". A disk that was not mounted for one run was then taken for torn for good ([X600](bugs/X600-an-unmounted-disk-marks-a-successor-as-torn.md)).
- A recovery node read its disk once. It followed a disk that was mounted later, went on offering nothing, and deleted the unread log after the activation ([Z4](bugs/Z4-a-recovery-node-never-read-a-late-disk.md)).

Both were shown on real processes. [Each step already weighed the plan against the logs on offer](late-logs.md), so what was missing was that an offer be true of the present disk.

## What was chosen

1. **The mesh directory keeps no verdict on a seat's files.** A successor's files count for as long as they are there. If they are torn, the operator moves them away.
2. **A recovery node stops when its offer is no longer true**, with exit code 77, and its supervisor starts it to recover again. Until it has a charter, any other directory at its path does that.
   Until the activation, so does any log file that is new or has changed, which covers files that are copied in. The node lists its directory ten times a second.
3. **A plan waits for a seat that gave it no intact log, if that seat's launch has gone.** A node opens its ports only once it has read its logs, so rule 2 alone leaves a silence in which the activation would pass.
4. **`--accept-damage` overrides only a sign of loss that an earlier run has shown.** A plan that lacks a disk mostly needs that flag already, so an operator who repeats the command would otherwise lose the writes with only a warning.

The node never judges a late log. It leaves the successor and offers the log, and the existing rules decide. So a late log that shows no loss delays nothing, and is deleted when its seat rejoins, as those of `--without` seats are.

## Other options

| Option | Why not |
|---|---|
| Archive every offered log in the mesh directory | An activation deletes the old logs so that nobody can recover from them. With saved copies on offer, a plan under a waiver passed and lost a successor's write. |
| Note a seat as unreadable only if it has the successor's files | A later run may see another disk, or a mended one. It is still a stored verdict. |
| Have the supervisor watch the disk | It knows neither the names of log files nor exactly when the node is activated, and could kill a voter that serves. |
| Restart a founder at any change of its path | A successor may move from a full disk to an empty one before its activation, which is harmless and has a test. |
| Have a founder stay, and refuse the activation's entry | Only the leader vets that, and a majority commits it without the founder. A veto needs a new message, and would let one host block every recovery. |
| Wait for every seat whose launch has gone | A founder that dies before the activation would then void the signatures, though the plan has its intact log. |
| Never delete a log that no plan has read | The logs of `--without` seats would stay for good, and could later pass for a source. |

## Checks

`crates/succession/tests/unfinished_model/late_disks.rs` runs every first plan of three seats through the real rules, and then mounts each true disk, before and after the plan is sent. Without rule 2, or without rule 3, it finds a loss.
In the simulator, a disk that seemed empty may turn up under a signed plan, and the planted bug `UnreadLogIsIgnored` is caught. The simulator does not run the tools' weighing of late logs, so only the model and the cluster tests cover rules 3 and 4.

## What a second reading found

- The rules weighed only the old identity's logs. A late disk that held just a successor's files changed nothing, though a fresh plan would have been refused ([Z80](bugs/Z80-a-late-disk-with-a-successors-logs-stopped-nothing.md)).
  Such files now stop the plan. They leave no objection before the confirmation, because an objection has every later plan wait for an old log that the seat never had.
- Rule 3 believed a founder that ran, though it could not follow its path ([Z81](bugs/Z81-a-founder-that-could-not-follow-counted-as-heard.md)).
- Rule 3 let a seat with an intact log be silent. Beside damaged logs, that log may be an old copy that nothing exposes, so a plan that rests on damage now waits for every seat ([Z82](bugs/Z82-a-plan-on-damage-hurried-past-a-reading-node.md)).
- `mount` followed at once by `recover` passed in three runs of four, since the node had yet to notice ([Z85](bugs/Z85-recover-outran-a-mount.md)). A step that could have to wait for a seat now first lets a second pass.
  Only the supervisor sees the path, so an exact answer would need a new exchange with it for every offer and status, which a supervisor of 0.6 would not answer.

A veto by the node would add little to these. Before the confirmation the tools stop, and after it the writes are lost whether or not the successor is activated.

## What remains

- After a quorum's confirmation the cell cannot go back, so a disk that turns up then is only reported. A silent seat is shown once too ([Z83](bugs/Z83-accept-damage-passes-a-silent-seat-at-once.md)).
- A disk that is mounted while the last `recover` runs may count as mounted after it.
- If a majority of the logs look intact and one is replaced by the true disk, no step waits while the node reads that. The plan then rests on equally old disks, which is a stated limit.
