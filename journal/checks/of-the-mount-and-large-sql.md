# A check of the mount and of large SQL, and a second reading

A model that wrote none of the code loaded a mounted service and large SQL volumes on real processes, harmed them, and judged what their clients saw. It also read the changed tests and safety rules of release 0.7.
**No run lost an acked write, showed half a transaction, or had a deposed owner answer.** Reading found one way to revive deleted keys, which is fixed.

| Bug | What happened | Found by |
|---|---|---|
| [Z290](../bugs/Z290-a-proxy-stayed-with-a-silent-owner.md) | A proxy stayed with an owner that was frozen or cut off. | Load |
| [Z291](../bugs/Z291-a-promoted-standby-does-not-wait-for-its-mirror.md) | A promoted standby on a mirror fences the owner, and is then refused. | Restoring tests |
| [Z292](../bugs/Z292-a-spill-can-fail-when-another-fills-the-disk.md) | A spill ended its instance when another program filled the disk. | Load |
| [Z293](../bugs/Z293-a-repeated-log-proved-no-ack.md) | A recovery that lost deletions on a full disk went unnoticed. | Reading |

After a recovery, stores also refused an owner's next segment once, because it had told only its main links of its new claim. That is fixed.

## The mount

SQLite's shell, git and PostgreSQL ran as the manual describes. PostgreSQL had three copies and standbys, and kept each of 8,400 commits through kills, two lost disks, a pause, an outage and a recovery. It then passed `pg_amcheck`. So it did again with 12,000 commits, after the last change to the gate.

A service in C kept counters by plain writes, appends, `O_DIRECT`, `mmap` with `msync`, renames, truncations, directories, unlinked files and a ring of 144 MiB. Most of those never synced.
Its clients sent one request at a time, pipelined them, or closed their side first. The judge demands that each counter rises with each reply, by no more than the requests in doubt, and that no launch answers a request
which follows its successor's reply. Fifteen runs gave 1.5 million replies from 215 launches. Six of them came after the gate began to hold writes.

| Fault | Until every client was served again, on a crowded machine |
|---|---|
| The owner is killed, or loses its host and disk | 1.3 to 2.2 s with copies, and under 1 s with one copy |
| The owner and its store freeze | 1.6 to 2.4 s. Before the fix of Z290 it was 31 s. |
| The owner is cut off from the mesh alone | About 3 s. Before that fix, they were not served. |
| A store or the leader freezes, or a node is killed | Under 1 s |
| A recovery | Up to 4.5 s after its last command |

The table is from the first five runs after that fix. In the later ones, the longest wait after any fault was 4 s. Reading found no way for a reply to pass a write that had returned. The guards on privacy were read, and not played again.

## Large SQL

The sample `sql` and programs in C and Python held 7 to 160 MB, with one copy or three, and standbys. They updated, deleted, sorted, vacuumed and rolled back up to the whole table, while a fault came at a random moment.
A model of the rows had to match after each. In C and Python, other threads also moved money in a second database, which a slow cursor summed.

| With | Verdict |
|---|---|
| Kills, pauses, takeovers, a wiped store, and two stalled zones | held |
| Recoveries that lose nothing | held. A large volume's owner carried on in about three of five, and otherwise ended as the manual says. |
| A tight space, and small disks of tmpfs, ext4, XFS and Btrfs | held |
| A Btrfs quota | held. At first two statements waited over a minute, and the warning of a nearly full disk came 440 times in 200 s. Once the reserve went by the quota, none waited so long, and it came 11 times. |
| Another program that fills the disk | Z292 |
| Quotas of ext4 or XFS, power cuts, and a mount on a full disk | not tried |

## The tests that lost lines since release 0.6

The SDK's tests of takeovers, formats and real files were compared line by line, and the others by their names and assertions.

| Tests | Are they as strict? |
|---|---|
| The SDK's `takeovers.rs` | Not until now. Its mirrors met only plain boots, which can no longer fence, and two sweeps had shrunk. They are restored, which showed Z291. |
| Its `forgery.rs`, `stored_format.rs`, `real_io.rs` and `descriptors.rs`, and the command's `layers.rs` | Yes. Where damage used to end an owner, they now demand a healing. |
| Its `damage`, `bare/writes.rs` and `bare/repairs.rs` | Yes, but for the cases of fanotify and raw files, which are gone |
| The bindings' tests of frameworks and foreign keys, and SQLite's `other_versions.rs` | Yes, for the mechanisms that replaced the emulation and the mending. Their cases are in `test_pragmas.py` and `set_aside.rs`. |
| `parking/disks.rs`, `births.rs` and `spellings.rs` | Yes, for adopted copies, request ids and names in ASCII |
| Full volumes in SQLite's `limits.rs`, and the simulator's content at a boot | Yes |
| The test that the fix of Z190 inverted | It asserts the opposite of before, rightly, since a spare must no longer relieve a slow majority. |

## Later changes

| Change | Its tests | Its rule |
|---|---|---|
| The fixes of Z180 and Z190, and a store's appends over proved bytes | Stricter | Sound |
| The fix of Z200 | Its new excuse set no bound on the age of a boot's last check. It now does. It also judges a fence by the head that it stopped, and the sweep takes more seeds until it has reached each state. | Sound. No look claims without its own check. |
| Logs that repeat a short one | New | Z293 |
| Owners that carry on after a recovery | As strict for the new outcome | Sound, but for the links above |
| A volume's group, and two whole zones after a recovery | As strict. A script now reaches the one state that the sweep no longer demands. | Sound |
| Reads with no lock, cached answers, and reading ahead | Two cases got a longer timeout, which they do not test. One no longer shows that a request leaves as soon as a caller waits. | Sound |
| The gate's checks of the owner, and held writes | As strict, but for the sync that follows | Sound. A sync with nothing to save no longer confirms the owner, but every reply does. |
| The end of running beside releases 0.4 and 0.5 | They play 0.6. One case of an order sent to a leader of 0.4 is gone. | Not read |
