# A busy key-value owner takes damage that comes during its own write to a log for that write, and acks on

Status: fixed. Since release 0.7 the owner [heals](../healing.md) instead, and the fix and the tests below are gone.

Found by: the tester of the fixes to boots and verifiers. It is what K108 leaves in the store. Release 0.5 never looked.

**How it showed.** With values of 200 kB, 4 of 115 owners acked after 8 bytes of their log were overwritten. The next boot was `corrupt`.

**Cause.** A file has one change time, which cannot show two writes.

**Fix.** A log that has changed is read through before the next ack, on either API, unless fanotify says that no other process has written. A limited key's sandbox
allows fanotify on open files. [Damage under an owner](../damage-under-an-owner.md) has the options.

**What failed.** The first fix read the log only when fanotify reported a write. Wherever fanotify was absent, the owner acked on for up to two passes of its patrol, and nothing said so.

**Tests.** `damage_that_comes_during_the_owners_own_write_stops_the_next` in `crates/sdk/src/os/directory.rs`, and
`nothing_is_acked_after_another_process_has_damaged_a_long_log_that_is_still_open` in `crates/sdk/tests/damage/main.rs`. Each also runs under a filter that denies fanotify.

**Cost.** One descriptor for each process, and one of its user's fanotify groups. Without one, each write reads its whole log.

**What its tester tried.** Owners made about 7,000 writes under `cp -al`, `rsync`, `tar`, `touch` and `chmod`, and none ended. It found X303 and X307.

A later tester damaged busy owners 109 times without fanotify, and 105 times under a limited key, and no later write was acked. It found X442.
