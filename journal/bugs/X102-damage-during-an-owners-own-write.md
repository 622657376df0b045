# A busy key-value owner takes damage that comes during its own write to a log for that write, and acks on

Status: open

Found by: the tester of the fixes to boots and verifiers. It is what K108 leaves in the store. Release 0.5 never looked.

**How it showed.** With values of 200 kB, 4 of 115 owners acked after 8 bytes of their log were overwritten. The next boot was `corrupt`.

**Cause.** A file has one change time, which cannot show two writes.

**Fix.** None. The time is read just before and just after the write, so no narrower window is left. Only reading the whole log at each append would close it, and that can be 256 MiB. The next checkpoint ends the danger.

**Test.** `known_issue_damage_that_comes_during_the_owners_own_write_stops_the_next` in `crates/sdk/src/os/directory.rs`.

**Cost.** None.
