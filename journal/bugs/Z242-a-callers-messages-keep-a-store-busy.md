# A caller's messages can keep a store's disk busy without end

Status: open, and not diagnosed
Found by: the fuzz target `to_store`, which stopped on one input after 1.3 million

**How it showed.** That target's disk answers at once. With this input the store's core gave it one job after another for minutes, with no further message and with its clock standing still.
A profile showed chores and hashing. A real store would go on serving, since each job returns to its loop, but it would keep reading that volume's files.

**A guess at the cause.** A file remembers only one hash that it has matched or failed. An owner that gives two hashes for one file could have them checked in turn for ever.
The SDK never does that, so this would need an owner whose enclave has been broken into.

**To reproduce it,** fuzz `to_store` with `-timeout=5`.
