# SQL that waits

## The problem

SQL guessed at what the volume knows. It compared the free room with factors of its own, gave each temporary file a quarter of the backlog, and failed at the first refusal.
[Z439](bugs/Z439-sorts-fail-each-other.md) and [Z440](bugs/Z440-temporary-data-is-refused-for-too-long.md) came of that. Since [one rule admits every write](room.md), SQL can simply ask.

## The rule

A write is offered until the volume takes it. It waits out a full backlog until the timeout. It waits for room while the disk keeps ending operations, for up to a minute. An interrupt ends either wait.

| Question | Options | Why |
|---|---|---|
| How is a write offered again? | Keep a copy where the disk looks tight. **The volume leaves the changes with their sender until it takes them.** | A copy of a commit can have 59 MiB. |
| What keeps sorts from filling the backlog? | A budget that all outboxes share. **Each waits for its own acks while the volume's backlog is over a quarter full.** | An idle transaction would hold its part of a budget. An outbox with nothing in flight sends one piece whatever the others do, so none starves. |
| How is temporary data always removed? | A thread that repeats sweeps. **A full backlog refuses no sweep, and the next statement repeats one that has failed.** | A sweep is a hundredth of its data, and has at most 16 pieces in flight. A thread would keep the volume alive. |
| What follows a write's timeout? | The gate, with a timeout of its own. **The gate fails at once.** | The call took two timeouts. Its flags are those of any call that the mesh does not answer. |

## Slow syncs

With syncs of 0.2 s, [a load of 225 MB](bugs/Z273-a-large-sql-load-is-slow-on-slow-syncs.md) took 210 s. A trace of its syncs showed three causes. These are single runs of development builds on a crowded machine.

| Cause | Change | The load then took |
|---|---|---|
| A segment of 2 MiB took three syncs. | Where one piece's append lasts two ticks, a segment is a 64th of the free room, up to 48 MiB, and an append gathers up to 32 pieces. | Over 75 s |
| A spill that took a log's place was never hurried, since nothing was logged beside it. | It hurries while a write waits. | Not timed alone |
| Each write of 2 or 4 MiB took a sync of its own. | A transaction's writes grow to 16 MiB while their acks take between a tick and an eighth of the timeout. | 49 to 58 s |

Release 0.6 took 28 s beside those runs. It never spilled, so it wrote no segment, and kept all in memory. The load's pages are logged about four times over, and here each is also spilled and merged. So it is not as quick as it was.

With syncs of 1.5 s, rewriting 190 MiB took 56 s. Merges went at a piece a sync until writes had to wait for them. They now gather beside any long backlog, which made it 46 s.

Larger segments need a larger reserve. But they are no larger than the volume's would be once it had filled that room. A hidden quota makes that room seem far larger than it is: under one of 700 MiB, a volume
made segments of 64 MiB, lacked their reserve, and was `too_large` at 368 MB. So the reserve now holds two such segments before they are made. That was not enough, so a tight volume also [cuts them up again](bugs/Z952-long-segments-cost-room-under-a-hidden-quota.md). Volumes with copies keep their sizes, since stores take only short messages at once.

## Cost on a quick disk

These are seconds of a Python program's CPU, in three runs of release builds side by side, on a crowded machine. They show no difference beyond their noise.

| | 0.7 | Now |
|---|---|---|
| 2,000 commits of a row | 0.38, 0.35, 0.42 | 0.30, 0.33, 0.23 |
| 100 batches of 2,000 keys | 0.75, 1.06, 1.13 | 0.89, 1.04, 0.73 |
| Loading 300 MB | 3.08, 2.88, 3.13 | 3.08, 3.16, 3.08 |
| Sorting them | 4.79, 3.98, 5.25 | 5.10, 5.05, 5.01 |

## Memory

| Six sorts of 150 MB | MiB in use | MiB resident |
|---|---|---|
| Before, when half of them failed | 423 | 752 |
| Waiting, with large writes, and a new snapshot at every wait | 974 | 1,185 |
| Temporary data in writes of 4 MiB, and a new snapshot only while room is lacking | 444 | 663 |
| Free pages given back after each 64 MiB of temporary data | 432 | 545 |

Each snapshot keeps two tables, so six new ones were the largest part. The last step is the fix of [Z951](bugs/Z951-sorts-on-several-threads-passed-the-limit-on-memory.md).
