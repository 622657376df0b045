# A node's resident memory did not level off under steady boots

Status: fixed
Found by: runs of 1,598,000 and 2,790,000 boots

**Cause.** A profile by size showed no leak. The heap's holes grew, from 14 to 34 MiB in 1.4 million boots. Raft entries of every size live there for minutes, between large buffers that come and go.
The leader's entries also kept 8 MiB of spare capacity.

**Fix.** Entries are packed into blocks of up to 1 MiB, and glibc maps each block of over 512 KiB by itself. The holes now grow by under 2 MiB in as many boots.

**What still grows.** Resident memory rose by 6 to 9 MiB in 1.7 million boots, mostly as capped stores doubled. The slowest are the I/O threads' sets of spared launches, which at this run's pace need tens of millions
of boots to reach their 4.4 MiB each. No run was that long.

**Tests.** `entries_of_every_size_are_kept_whole_in_a_few_blocks_that_go_with_them`, in `crates/mesh/src/consensus/store.rs`, and `crates/cli/tests/allocator.rs`.

**Cost.** One copy of each entry, which three runs could not tell from noise. [The page on a node's memory](../node-memory.md#the-profile) has the figures, and what failed.

**What its tester tried.** Two checked runs under many faults had no crash and no violation. Growth was not measured again.
