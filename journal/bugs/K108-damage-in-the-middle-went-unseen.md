# An owner or a standby went on acking after the middle of a needed file was damaged

Status: fixed. [X102](X102-damage-during-an-owners-own-write.md) has what is left.

Found by: a review of the known limits, by reading. It is in release 0.5.

**How it showed.** Writes were acked, and then no disk booted.

**Cause.** Only the length and the last 16 bytes were compared.

**Fix.** A standby rereads everything before it claims. A key-value owner keeps each needed file's hash and change time, and syncs and rereads a file whose time another has moved.
The bare API [does the same](X101-a-bare-owner-missed-cp-a.md) once a file's maker has closed it.

**Tests.** `an_owner_heals_its_files_before_it_acks_a_write_or_closes` in `crates/sdk/tests/volume/real_io.rs`, and `nothing_is_acked_after_damage_to_the_middle_of_a_closed_file` in `crates/sdk/tests/damage/main.rs`.

**Cost.** Every byte written is hashed once more, and an append makes two more `stat` calls, and one for each file. On a crowded machine a lone write's median was 2.6 to 5.0 ms, against 3.2 to 4.9 ms
for 0.5, in six runs each. A hard link or `chmod` costs an owner one read of that file.

**Open logs.** A write to a log that is still being written looks like the program's own. [X102](X102-damage-during-an-owners-own-write.md) has that fix, for both APIs.

**Limits.** Before Linux 6.13, a write in the same tick as the owner's leaves the same time.
Damage beneath the file system moves no time, and no check can rule it out: it can come just after any read.

**What its tester tried.** Key-value owners served on through `cp -al`, `chmod` and `rsync`, and a bare owner also through `chown` and `tar`. `touch` ends a bare owner, as the upgrade steps warn. A busy key-value owner still misses a few percent of single writes to its log (X102), a bare owner misses one that keeps the time of modification (X101), and a backup by hard links now ends an owner with no spare descriptor (X103).
