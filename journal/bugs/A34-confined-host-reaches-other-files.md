# A confined host opened key files to others, and sent an enclave where it could not go

Status: fixed
Found by: the review of release 0.3, by reading

**How it showed.** A host changed a key file's mode or access list, and a second user read it. A host also named a closed
directory by `O_PATH`, and an enclave read a value from that disk for it.

**Cause.** Landlock governs neither, and an enclave opens afresh the directory that it is handed.

**Fix.** The filter of A33 has no call that changes a file's attributes. The platform, and `Dir::from_fd` for a node's
change of disk, refuse `O_PATH`.

**Tests.** `a_relay_acts_on_nothing_but_its_own`, and `a_disk_must_be_open_to_its_host` in
`crates/platform/tests/hostile_host/trickery.rs`.

**Cost.** None.
