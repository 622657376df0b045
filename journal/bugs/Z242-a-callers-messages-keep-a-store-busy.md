# A caller's messages could keep a store's disk busy without end

Status: fixed
Found by: the fuzz target `to_store`, which stopped on one input after 1.3 million

**How it showed.** That target's disk answers at once. With this input the store's core gave it one job after another for minutes, with no further message and with its clock standing still.

**Cause.** The owner ended a checkpoint with one hash, and its record listed that file with another. A file remembers only the last hash that it has matched or failed, so each check made the store forget the other.
Fetches were paced by rounds, but checks were not. The SDK never gives two hashes, so this needed an owner whose enclave had been broken into.

| Option | Verdict |
|---|---|
| Refuse an owner that contradicts itself | Two hashes can also meet in two inventories, or as two lengths of a log. Each would need its own case. |
| Check each file once in a round | The store would still read the file in every round. |
| Check nothing whose content is known | A log has many true hashes, one for each length, so a store could miss a sound part that no peer has. |
| **Check a file once against each hash, until nothing is lacking or someone new waits** | Chosen. Every check now uses up a hash, a doubt or a change of the file. |

A store that lacks something still asks its peers in each round, and a peer whose bytes fail is told to check them. Such an owner can so cause one reading a second, as it could by asking for it.

**Tests.** `an_owner_that_gives_one_file_two_hashes_has_it_read_once_for_each`, and the input itself in `nothing_that_a_fuzzer_has_found_comes_back`. The target now fails on any input that causes 10,000 jobs, so it needs no timeout.
From that input, 2.5 million more runs of the target found nothing.
