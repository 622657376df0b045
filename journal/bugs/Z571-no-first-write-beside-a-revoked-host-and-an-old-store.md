# No first write beside a revoked host and a store of 0.7

Status: open
Found by: a tester of the stores and their tools, on real processes

**How it showed.** One sound zone had a new store, the other one of 0.7, and the third was revoked. A new volume's first write always ended `unavailable`.

**Cause.** The new store waited for a second, and a store of 0.7 gives no cover until an acked head has named a group.

**Fix.** Until then the store also sends `Locate`, which 0.7 answers from its synced records. That is a second if the state needs only its log. A state with a checkpoint or segments still stops, as a large seeded volume's does. A peer may not send `Count`, and no other answer of 0.7 says that it has hashed a file.

**Test.** `a_volumes_first_write_is_acked_beside_a_revoked_host_and_a_store_of_0_7`, and the expected failure `known_issue_so_is_that_of_a_seeded_volume_with_a_checkpoint`.

**Cost.** One more message to each peer for a first write beside a revoked host.

**What its tester tried.** Its script passes. Nothing further was tried.
