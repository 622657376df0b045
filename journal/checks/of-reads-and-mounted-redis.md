# A check of reads, and of Redis on a mount

A model that wrote none of the code read the newest parts of release 0.7, and then recorded what clients got from them under faults, on real processes.
**It found one way to lose acked writes, in the guide's recipe for Redis.** That is fixed. In over a million other answers, no write was lost, no read was stale, and no deposed launch answered.

| Bug | What happened | Found by |
|---|---|---|
| [Z380](../bugs/Z380-a-host-could-wind-redis-back-with-a-torn-write.md) | A host could cut one of Redis's writes short, and Redis then dropped all later ones. | Load, with an audit of the whole state |
| [Z381](../bugs/Z381-stat-ran-ahead-of-a-write.md) | `stat` can show a size that a map cannot reach yet. It is open. | Load |

Reading did not find Z380, since each part did what it said. A lone counter could not show it either, since it needs a transaction.

## What was read

| Part | The question | Why it holds |
|---|---|---|
| Joined reads | Can an earlier round confirm one? | The next serial is published before its request leaves, and a write withdraws the offer before it changes anything. |
| Checks of the owner | Can a check's answer confirm a later read? | The channel skips its serial, and forgets that gap only once it has passed it. |
| Both, after a recovery | Can the old cell confirm either? | Its session is dropped, and a renewal ignores checks until its claim is won. |
| Cached answers | Can one outlive its value? | Each step of a spill changes their id, and a merge changes no value. |
| Reads over links | Can a failure pass for an absent key? | Each block is checked against its pointer's hash, and a closure's first failure fails its call. |
| Repeated short logs | Can a recovery that lost writes go unnoticed? | Their first record proves the claim. They hold only what was replayed up to the head, and volumes with copies have none. |
| The reserve, and spills that try again | Can a full disk cost an ack? | A segment counts only once it is synced and hashed, and the logs stay until then. |
| Stores' trials and their reading of heads | Can a store erase what it vouched for? | A trial ends at the owner's claim, or when files are found. |
| The gate | Can a sync pass a held write that its caller has read? | The kernel makes a sync of that file wait for the write. This was reasoned, and not tried. |
| Tips that a submission leaves out | Can a head miss an ack? | Such a tip could never raise the record. |

## What was run

Redis 7.0 ran with `appendfsync always`, and with one copy or three. One script counted, set one key and deleted another, so the count gave the whole state, and an audit compared all of it.
Clients spoke to each launch's gate directly, so a deposed launch went on being asked. Values of up to 1 MB made some volumes spill.

A program in Rust kept the same kind of state in 12,000 keys, with a table and a cache of 1 MiB each. Nine threads read it with gets, `get_many`, scans and cursors, beside two writers, and checked every result.

The judge demands that no answer is older than one given before its request, and that no count is given twice. A launch may not answer while it is cut off from the mesh, or after its successor has booted.

| Fault | Verdict |
|---|---|
| Kills, pauses, clones, snapshots, standbys, and a frozen leader | held |
| The mesh's messages held in either direction, with old replies given in their place | held |
| Power cuts of the host on ext4 and XFS, and of the cell and all stores together | held |
| Recoveries that lose nothing, also with an owner that was replaced unawares | held. Some owners carried on. |
| A recovery from old logs, at the end of each run | The owner ended, and the next boot was refused with `mesh_behind`. |
| A store that is wiped or put back, and stores on full disks | held |
| Segments flipped, zeroed, swapped or cut, on the only disk or in up to three stores | Reads failed, and none was wrong. |
| Full disks, and Btrfs quotas | held, once Z380 was fixed |
| Writes that hang for up to 35 s | held |
| Direct appends beside readers, maps, truncations and other appenders | held |

The drivers were wrong three times. One gave a held reply as a replay, and so was not holding it. One reported the least state that a batch of gets might show as its answer. A second model read both corrections.
The third time, three nodes filled the 400 MB that they shared, and said so.

## After the last changes

Each change to the product from aa6be6ef to a6609c2f was read. The Redis history then ran again at a6609c2f, with new seeds, one copy and three, and short and long values.
Those four runs of 200 s gave 134,850 answers from 178 launches, and all held. Only the one with three copies and long values spilled.

Once appends were whole, Redis without the guide's script also withstood the short write of Z380. A standby replaced an owner that was cut off from the mesh ten times in ten, and Redis acked again after 2.5 to 3.6 s on a crowded machine.

## What was not tried

- Quotas of ext4 and XFS, and reads that hang. The kernel had neither those quotas nor the device mapper.
- Moves between cells, drains, spares and the proxy, under these loads.
- SQL, which was only read, and repeated short logs on real processes.
- Z380 with over 1 MB in one write, to which Redis without the script is still open. The tests cut its log with `truncate` instead.
- Stores that lie in their messages. Here only their files were forged.
