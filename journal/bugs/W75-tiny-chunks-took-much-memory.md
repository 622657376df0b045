# A body in tiny chunks took 33 times its size in memory

Status: fixed

Found by: the tester of the clients. It is in release 0.5.

**How it showed.** 32 bodies of 1 MiB took 1.09 GB.

**Cause.** `collect` keeps a buffer for each chunk.

**Fix.** Each chunk is copied into one buffer.

**Tests.** `a_body_in_tiny_chunks_takes_little_more_memory_than_its_size` in `crates/cli/tests/cluster/https/refusals.rs`.

**Cost.** One copy of each body.

**What its tester tried.** Its script passes. But since W76's fix a head of empty headers takes 25 times its size, even from a stranger (X132).
