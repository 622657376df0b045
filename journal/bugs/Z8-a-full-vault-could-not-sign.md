# A full `vault` with a daily limit could not sign

Status: fixed

Found by: a tester of release 0.6.

**How it showed.** At 256 MiB, each signature was refused with `too_large`, even after a key had been deleted.

**Cause.** A signature is counted first, which adds bytes, and a deleted key leaves a record. So nothing could make room.

**Fix.** [Only the disk limits a volume](../spills-and-merges.md). A vault whose disk is full still cannot sign until that has room, which the operator can now give it.

**Tests.** `kv` passes 256 MiB in `crates/cli/tests/cluster/samples.rs`.
