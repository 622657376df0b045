# A checkpoint could not use the reserve that the rule had counted

Status: fixed, with Z624

Found by: a tester of [the rule for room](../room.md), as Z620 and Z624

**How it showed.** A full small volume, alone on its disk, ended with `io` when it overwrote a key. And the deletion that would have freed a volume which release 0.7 had filled failed at every launch, even `DROP TABLE`.

**Cause.** The rule counted all of the reserve as room. But the reserve gave nothing to an append that was longer than itself, however little that lacked, and it denied a checkpoint its last 256 KiB. A checkpoint that
took the place of a deletion's log then failed, and took the deletion with it.

**Fix.** The reserve gives to any append, and only segments leave it something. In a volume that is already too full, a deletion is logged if a checkpoint would still fit afterwards.

**Tests.** `a_full_volume_overwrites_its_keys_with_many_writes_in_flight` and `the_last_deletion_lands_with_the_last_of_the_reserve`, in `crates/cli/tests/cluster/room.rs`.

**Cost.** None.

**What its tester tried.** Its script passes. Random puts, SQL rows and deletions, with kills, lost nothing and never gave `io`, on 40 MiB of ext4 and tmpfs, under a Btrfs quota and on a roomy disk. Beside a program that takes every free block, a write can still end with `io` and leave the reserve empty, but every key could then be deleted, in 6 of 6 runs.
