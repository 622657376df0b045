# When a store counts

**The problem.** Tools, peers and metrics each judged a store by its old files. So a full, read-only or refused store [counted as a copy](bugs/Z410-an-unfit-store-counted-as-whole.md), and so did
[files that it had never hashed](bugs/Z406-a-seeded-segment-got-receipts-unhashed.md).

## Could it give the next receipt?

| Option | Why not |
|---|---|
| Go by the last real write | An idle volume has none, and that is when operators reboot hosts. |
| Go by `statvfs` | It misses a stalled disk, a quota, a lack of inodes and a wrong owner. |
| Probe every few seconds | A count would still be that much out of date, and each idle store would sync all day. |
| Read the volume's own head for each count | Anyone can count, and so could load the cell with a reading for each volume. |
| Require room for all reserved space | Development meshes share one disk, and would never count. |
| **One probe and one reading for the whole store, fresh for each count** | Chosen. A count takes a probe of 100 ms ago, and a reading of a second ago. |

The probe's file has no name, since people copy and remove a running store's directory. The answer is the existing `Unusable`, so the tools of 0.7 get it right too.
An unfit store still serves boots and reads, because its files are as good as before.

A silent mesh first made a store unfit after 3 s in every case. Then a paused agent took a copy out of the count, though the store was still giving its owner receipts.
So a volume with a linked owner gets a minute. In that minute, stopping the owner's host can leave its standby waiting for that store.

## Has it hashed this segment?

To hash every segment at each start would make a restart take as long as reading the disk. To distrust any whose change time has moved would let a backup with hard links stop every write.
The inode's number alone is too little, since ext4 gives a restored file the number that was just freed. So a segment counts unless its inode is another, or it was written or born after it was hashed.
Those times are compared with the change time that the list already had, so its format stays.
