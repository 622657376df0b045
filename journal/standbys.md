# Standbys and takeovers

## The problem

A boot beside a busy owner loaded the volume afresh at each attempt, and once more after its fence. So a takeover stopped
a full volume for a whole cold boot, 1.7 to 4.8 s as a tester measured it. `run` killed its program on SIGTERM, and a
restarted primary fenced its successor.

## What was built

**A boot keeps what it has verified.** The loader takes the last state, and walks back only to the log in which that
ends. Any failure drops the state and loads from nothing, so every refusal still comes from a cold load. The design had
records wait in a buffer until their chain reached a head. Applying them at once is as safe, since a load that does not
end on the head's digest gives no state out.

**Right memory does not prove a bootable disk.** A boot that follows the log never needs a checkpoint, so its first
write would have removed the new one as dead. `bootable.rs` reads each checkpoint as it grows, and compares it with the
hash in the chain. It also reads the last 16 bytes of every file. Damage in the middle of a file that it has already
verified goes unseen, as it does for a running owner.

**A boot fences once it has caught up.** It needs two new heads that its disk has grown to hold. It then goes on while each
round has an eighth less to read than the last, down to 64 KiB. Fencing in the third round would leave the cube of the
ratio between the owner's pace and the boot's: an eighth of a cold boot, if the owner is half as fast.

**A standby syncs nothing in the owner's directory.** The design had it sync at each look. Each sync needs a marker, and a
standby that is killed under one makes the next owner copy every file. So an owner locks the files that it makes, as on
the bare API, and a boot only rereads a file that it has seen locked.

**A successor's first checkpoint is paced over the room that is left.** If the old owner died in a checkpoint, the new
one's writes waited until its own had come as far. One takeover at 52,000 writes a second took 481 ms before this change,
and the slowest of 13 after it took 202 ms.

## How a promotion reaches a standby

| Option | Why not, or why |
|---|---|
| SIGUSR1 to `run` | It names no epoch, log rotation sends it, and the SDK would need a handler in Python's process. |
| A line on standard input | The input is the program's. |
| A file named after the epoch, made after the claim and kept locked | Built first. A second reader killed a standby 0 to 40 ms after the owner, and in 7 of 35 tries the other standby waited for ever: the claim had landed, and there was no file yet. It was not synced either, and held a device number, which a restart can change. |
| **A file named after the launch, made, locked and synced before it can claim** | Chosen. The kernel lifts the lock however the program ends, so a crash needs no supervisor. `volume promote` puts an unlocked file in its place. C and Python need no new call. |

The standby looks at that file every 5 ms. The state machine takes only an epoch, so another platform can promote in its own way.

## Figures

`cargo bench -p tallyguard --bench takeover` times real processes, and checks that the successor has the last acked write.
Its first version timed from the old program's last printed ack, and gave 0 ms in 5 of 36 fences: a fenced program prints
its last acks late. It now starts from the sending of that write, which overstates each stop by one write's wait.

Milliseconds without an ack, least to most, on a 32-core AMD EPYC with five nodes:

| Build and machine | Volume, writes in flight | Cold boot | Launch beside the owner | Promoted standby | Standby, after `kill -9` |
|---|---|---|---|---|---|
| 32e846bc, release, quiet, first method, 6 runs | 1 MiB, 1 | 53–72 | 8–11 | 8–11 | 14–19 |
| | 255 MiB, 16 (8,000 a second) | 565–1,005 | 7–12 | 7–15 | 43–90 |
| | 255 MiB, 1,000 (70,000 a second) | 667–1,444 | not valid | not valid | 66–96 |
| 48717e75, dev profile, load average 160, second method, 2 to 4 runs | 1 MiB, 1 | 81–88 | 14–17 | 15–16 | 26–29 |
| | 255 MiB, 16 | 1,184–1,668 | 12–23 | 12–18 | 84–129 |
| | 255 MiB, 1,000, where a write waits about 22 ms | 1,130–1,574 | 30–60 | 37–88 | 124–202 |
| Release 0.4, same load and method, 3 runs | 255 MiB, 16 | 1,159–1,467 | 315–1,037 | | |

### Why a kill on a full volume missed the 50 ms

**Linux frees a process's memory before it closes its files,** and so before it lifts the lock.

| Option | Why not |
|---|---|
| A pidfd, or a word from the shim | Both come later still. |
| Read the owner's state in `/proc` | It needs the same PID namespace, and infers what the kernel can say. |
| Hold the lock in a thread with its own file table | That thread may be the last to leave, and then frees the memory itself. |
| A helper process that shares the memory | It would close the sockets early too, but every secret would outlive the program. |
| **A robust futex in the promotion file** | Chosen. The kernel marks it as its thread begins to exit. |

A robust mutex of the C library keeps pointers beside its futex, which the host could rewrite. So one idle thread registers the bare
word, and the program never touches the mapping. The lock stays, for a power cut and for file systems that cannot map. The dead
program's sockets still close late, so its callers learn of the death only then, and a new connection to its port can still be reset.

**That wait hid the next one.** A standby rested for 100 ms, which at 80,000 writes a second is 8 MB of log and more of checkpoint. Past a
32nd of the keys, applying them also walks the whole store. It now looks every 10 ms for a second after any look that found 256 KiB.

With both, at 3a99b1e9, in three quiet release runs of two takeovers each. The two were not timed apart, but the second matters only in the last row.

| Volume, writes in flight | Cold boot | Launch beside the owner | Promoted standby | Standby, after `kill -9` |
|---|---|---|---|---|
| 1 MiB, 1 | 52–86 | 10–12 | 10–11 | 11–18 |
| 255 MiB, 16 (8,000 a second) | 577–935 | 8–12 | 8–10 | 9–20 |
| 255 MiB, 1,000 (80,000 a second) | 733–1,492 | 15, 16, 16, 20, 36, 84 | 15, 25, 31, 94, 111, 134 | 19, 24, 38, 38, 44, 82 |

**A standby also stood still at the end of each checkpoint,** which fits the slow five of the last row. `perf trace` showed 140 to 170 ms in two calls of
`close`: it held the last descriptors of the files that the owner had removed. And it read the whole checkpoint for the second time at once.
A thread now closes large files, and the second read keeps pace with a checkpoint that its maker has locked.

A standby did not show in the owner's waits. In turns of 3 s on the loaded machine, a lone write's p50 and p99 were 3.03 and 11.6 ms without one, and 3.08 and 9.0 ms with one.

## Checks

An eighth of the simulator's seeds launch standbys, promote them late, and show them old, damaged and foreign files at
each look. 6,000 such seeds had 10,822 takeovers by standbys, and no violation. Three planted bugs are caught within 20 seeds:
a standby that trusts its disk, one that applies unacked records, and a promotion with no epoch. The first was missed in 200
seeds until the host could also leave a copy just as the standby had last seen it.

## What went

The pauses and the kept heads for a copy that lags, the wait after a fence, and the snapshots for a bare loader (H36, H46, J20,
J24, J32). A mirror that falls behind just at the fence now leaves the volume with no owner at once, where it had a timeout
to catch up. A standby in the owner's directory takes over after such a fence.

## A standby keeps only its state

Two of the savings above were unsound, and went in 0.6. Remembering syncs, and trusting a locked file, [lost a volume](bugs/W5-a-standby-trusted-an-earlier-sync.md).
Holding files open [filled the owner's disk](bugs/W24-a-standby-held-removed-files.md). A standby now keeps nothing between looks but the state that it has verified.

| Option for the round that claims | Verdict |
|---|---|
| Sync only the files whose change time has moved, or that nobody has locked | Times are coarse, and a lock keeps no `cp` out. |
| Sync everything, and read nothing again | A failed writeback whose pages were dropped leaves no error, and damage in the middle would go unseen. |
| **Sync and reread everything** | Chosen. It is the cold boot's code, without the decrypting and the replay. |

Milliseconds from a kill of the idle owner to the standby's first ack, in alternate runs on 32 cores at a load average of 81 to 95. Only the difference in the last row stands out from that noise.

| Live data | 0.5, release build | Now, dev build |
|---|---|---|
| 1 MB | 249, 42, 58 | 42, 36, 67 |
| 200 MB | 28, 16, 42 | 85, 116, 112 |
