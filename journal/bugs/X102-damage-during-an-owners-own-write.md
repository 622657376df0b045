# A busy key-value owner takes damage that comes during its own write to a log for that write, and acks on

Status: partly fixed (without fanotify, the owner acks some more writes before it notices)

Found by: the tester of the fixes to boots and verifiers. It is what K108 leaves in the store. Release 0.5 never looked.

**How it showed.** With values of 200 kB, 4 of 115 owners acked after 8 bytes of their log were overwritten. The next boot was `corrupt`.

**Cause.** A file has one change time, which cannot show two writes.

**Fix.** fanotify names the process behind each write. When another has written to a log that is open, on either API, the log is synced and read through. Each append also rereads
4 KiB more than it wrote, so that damage which nobody reports is found within two passes. A bare log is read through once more when it is closed.

**Tests.** `damage_that_comes_during_the_owners_own_write_stops_the_next` and the one after it in `crates/sdk/src/os/directory.rs`, and
`nothing_is_acked_after_another_process_has_damaged_a_long_log_that_is_still_open` in `crates/sdk/tests/bare/writes.rs`. With the tester's script, none of 400 owners acked on.

**Cost.** One descriptor for each process, and one of its user's 128 fanotify groups. An append makes about three more system calls, and hashes what it rereads.

**What is left.** A limited key's sandbox refuses fanotify, and a user can run out of groups. `known_issue_damage_that_is_not_reported_stops_the_very_next_write` shows the delay. The volume is lost
by the damage itself, so the delay decides only how many more writes go with it.

**Rejected.**

| Option | Why not |
|---|---|
| Read the whole log at each append | It can have 256 MiB. |
| inotify | It does not say who wrote. |
| A lease during the owner's write | A paused owner would block its successor's `open`. |
| Make the log read-only | It does not stop root, and a mirror's `cp` could not update its copy. |
| Allow fanotify in the sandbox | Landlock does not govern which paths it watches. |

**What its tester tried.** Owners made about 7,000 writes under `cp -al`, `rsync`, `tar`, `touch` and `chmod`, and none ended. It found X303 and X307.
