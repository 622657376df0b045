# Logs that witness each other, in place of a record of disks

## The problem

A log that has lost its end, and an old copy of a log, are exactly the files that a power cut would have left earlier. No reader can
refuse them and take the true ones ([A08](bugs/A08-log-cut-short.md)).

Release 0.4 guarded against one source of old copies, a disk that a node had left, with a record beside the data directory. That
record inferred where a node had written from inode numbers, birth times, an extended attribute and the names of files. It had eleven
bugs (G24, H80, H81, L74, L85, L88 to L90, M40 to M42), and two more were open:
[M44](bugs/M44-an-old-clone-is-taken-after-an-unfinished-return.md) and [N12](bugs/N12-a-recovery-needed-birth-times.md).

## What was chosen

Two rules replace it.

1. A node that moves syncs its new checkpoint, deletes its old ones, syncs that, and only then votes. So a directory that it has left
   has no log, or has one with all its acks.
2. Each member's heartbeats carry its *mark*, and the others keep that in their logs. A plan counts a log as damaged if it ends before a
   mark in any log that the plan uses. That covers clones, snapshots and dropped writes alike, and needs nothing of the file system.

A damaged log's contents are still used, and `--accept-damage` overrides. So a forged mark gives no host a veto.

## What was tried

| Question | Option | Outcome |
|---|---|---|
| What is a mark? | The number of the last frame that held records | Not built. The log's thread would carry marks, and the simulator, which has no frames, would test a copy of the rule. |
| | The core's own number for its last synced write | Chosen. The log's files know nothing of marks, and the simulator runs the real code. |
| Where is it stored? | In a record of its own, beside each turn's other writes | Built first, and replaced. A reader had to count records to know a log's number, and a first record had to anchor the count. The claims of one test took 140 records where 110 are allowed. In the simulator it cost a slow disk a second sync, which held a joiner from its vote. |
| | In the records that are written anyway | Chosen. Each states its number and the marks that have risen, and a checkpoint has them all. A mark that finds no write within 100 ms gets one. |
| When does the 100 ms begin? | At the last write of marks | Not built. Peers' heartbeats come one by one, so a lone write would be followed by two more syncs on each node. |
| | At the first mark that is unwritten | Chosen. |
| How does an offer carry marks? | A new request and statement | Tools of 0.4 would plan from such logs and ignore the marks. |
| | A third value of the report's last `bool` | Chosen. Reports without marks keep their bytes and hashes, and tools of 0.4 cannot decode one with them. |

A write of marks alone moves no mark. Otherwise two idle nodes would answer each other for ever.

## The records that 0.4 left

The plan was to ignore them. That is wrong: 0.4 let a node ack beside a log that it could not delete, once the record named that
directory. Such a log has no marks, and nor have its peers'. If a majority's old disks came back, this release would lose writes that
0.4 kept.

| Option | Why not |
|---|---|
| Go on refusing the directories that the record names | Nothing updates the record, so it would refuse the true log of a node that has since gone back. |
| Delete the record once a node has joined | It also names disks other than the present one. |
| **Count the logs without marks in such a directory as damaged** | Chosen. It needs no writer and no lock, and a record that is out of date cannot touch a log of level 5. |

## Checks

- [`log_choice_model`](../crates/common/protocol/tests/log_choice_model): however many hosts show old logs, nothing is lost if each of those
  is witnessed, even by a log that is old itself. With marks ignored, or with one old log unwitnessed, the model finds a loss in five steps.
  It takes the marks as given, and has no heartbeats.
- The simulator has the heartbeats. Its signers now also sign any plan whose old logs are all witnessed, and no plan may call a whole
  log damaged. `Bug::MarksAreIgnored` gives stale answers. At b3fe5a79, seeds 100,000 to 120,000 and 2,000 shrunk ones all passed. In 916 of the first, a mark
  stopped a plan.
- `crates/cli/tests/cluster/recovery/marks.rs` has old clones and a lost end on real nodes.

## Limits and costs

- **A lost end that no peer witnessed cannot be seen.** That is the last tenth of a second, a time when the node was cut off from every
  log that is read, and any log below level 5. It is a limit, and the plan shows it to the signers.
- If a majority's old disks stay read-only, the cell now always needs a halt and a recovery
  ([J64](bugs/J64-a-halt-beside-an-old-log-never-ended.md)). With the record it often did not.
- A spare of a busy cell syncs about ten times a second, and from level 5 adds an empty frame after each. It synced once a second before. Its cost to a busy cell was not timed.
- Where most hosts show old logs and an honest one outreaches them, a plan now needs `--accept-damage`. It cannot know that the
  honest log has every write.

## Why an unwitnessed end stays a limit

Could an ack wait for its witness? Take three voters, A, B and C.

1. C is down, and the cell must go on. So A and B ack a write, and no byte of it, and no mark, can reach C.
2. The power fails, and B's disk is lost. A recovery must do without a minority of the disks, so it reads A and C.
3. A's disk has lost its end. Its files are now exactly those of a power cut just before the write, and so are C's.

No rule can tell the two stories apart, and the second must be recovered. The same holds at any size, with two majorities that share one seat.

| Way out | What it gives up |
|---|---|
| Ack only once a majority and one more have the write or its mark | A cell of three stops with one node, and one of five with two. |
| Recover only with every voter's log | One lost disk loses the cell. With all the logs, one lost end already loses nothing. |
| Send marks sooner than every 100 ms | It narrows one case, at a sync on each peer for each write. C is still down. |
| Ask the keeper | It dies in the same power cut. After an orderly stop, the end file already proves the log whole. |
| A counter in hardware | The platform has none, which is why the mesh exists. |

`log_choice_model` finds this loss with `OneOldLogIsUnwitnessed`, and `a_log_that_lost_just_its_last_frames_has_the_very_files_that_it_had_before_them` shows step 3 on real files.

## The mark of a learner that is admitted twice

Seed 1929 failed the simulator's check that a resume changes nothing which a recovery is offered. A spare had been evicted, and an uncommitted entry admitted it again. Any checkpoint drops such a
member's mark, but a replay kept it. Nothing rested on it, since the spare had never voted. Both now keep the marks of committed members only, and the check is unchanged.
