# Smaller faults of the SDK and the tests, which had only been read

Status: fixed

Found by: the review of release 0.3, by reading.

| Suspicion | Outcome |
|---|---|
| A genuine activation of another identity, sent in answer to a boot's query, raises no complaint | Fixed since: `HandshakeError::OtherActivated` has the relay avoid that node |
| Seven forged welcomes end a boot with an alarm | Fixed as D02 |
| A body in C or Python keeps a new copy at each read of its own write | **Shown, and fixed.** A read shares the last copy if the value is unchanged. Each different value that was given out stays until the body returns, as C's pointers need. It costs a hash for each such read. `reading_ones_own_write_again_keeps_no_further_copy` |
| A test picks a port, frees it, and hands it to a relay | **True, and fixed**, though it was never seen to fail. It uses a loopback address of its own |
| One property test has no seed | **True, and fixed** |
| The test of floods demands no election, which is a claim about time | **Left.** It has not been seen to fail, and without it a flood could unseat a leader unseen |
| `bench` exits 0 when a node crashes by itself | **Left.** It is documented, and a workload can expect `mesh.crashes = 0` |
