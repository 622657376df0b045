# A limited key's enclave read the machine's secrets

Status: fixed
Found by: the review of release 0.3, by reading

**How it showed.** A key limited to `trial-` volumes signed `/bin/cat`, with the secrets file as its argument. The host got
the whole file, under an ordinary user's platform, and under root's when root launched it on a disk of root's.

**Cause.** No enclave was confined, and an enclave took its directory's owner, even root.

**Fix.** An enclave whose manifest a limited key signed runs under Landlock, with its disk as its only home, and under the
relays' filter of system calls. The platform refuses it a disk that holds the secrets. It may keep root's user id, since
it has no capabilities and can open nothing else, so the manual's steps still work as root.

**Tests.** `a_limited_keys_enclave_reads_only_its_disk` and `a_limited_keys_enclave_acts_on_nothing_but_its_own` in
`crates/platform/tests/hostile_host/escapes.rs`, each with an unconfined control, and `crates/cli/tests/cluster/confinement.rs`.

**Cost.** Such a program needs Linux 5.13, reads no file outside its disk and the system's libraries, and opens no Unix
socket. An interpreter outside `/usr` cannot load its library.

**Not built.** Confining every enclave. It would break a node's change of disk, and an unlimited key can sign a program
that reads any volume anyway.
