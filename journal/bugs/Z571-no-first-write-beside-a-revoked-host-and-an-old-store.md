# No first write beside a revoked host and a store of 0.7

Status: fixed
Found by: a tester of the stores and their tools, on real processes

**How it showed.** One sound zone had a new store, the other one of 0.7, and the third was revoked. A new volume's first write always ended `unavailable`.

**Cause.** The new store waited for a second, and a store of 0.7 gives no cover until an acked head has named a group.

**Fix.** Until then the store also sends `Locate`, which 0.7 answers from its synced records. That is a second if the state needs only its log. A peer may
not send `Count`, and no other answer of 0.7 says that it has hashed a file. So the store reads the state's other files from that peer, and hashes them itself.

**Tests.** `a_volumes_first_write_is_acked_beside_a_revoked_host_and_a_store_of_0_7`, and `so_is_that_of_a_seeded_volume_with_a_checkpoint`, which was the
expected failure. `a_peer_with_only_the_log_of_a_first_write_does_not_second_it` shows that the log is not enough.

**Cost.** One more message to each peer for a first write beside a revoked host, and one transfer of the volume. A launch that times out meanwhile
loses none of that, so the next gets further.

**What was left.** Asking 0.7 to cover the empty digest, which it does for any files, and reading only each file's last byte, which proves no hash.

**What its tester tried.** Its script passed with the first half of the fix. Nothing further was tried.

**What its tester tried.** Its script passed, and the change was read. No seeded volume was tried.
