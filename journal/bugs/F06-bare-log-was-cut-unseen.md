# The bare API acked an append to a log that had been cut short

Status: fixed

Found by: a tester of the clients.

**How it showed.** A backup was copied over an included log. The next append left a hole and was acked, and then no disk
booted.

**Cause.** The SDK kept only the length of a file's first sync, and the append restored the length anyway.

**Fix.** Each advance notes where the data of its files ends, and the 16 bytes before that. Each sync compares them, for
logs that the program still has open and for files that end in zeros. For other files the length shows an older copy.

**Tests.** `no_state_is_acked_once_a_backup_has_overwritten_its_log` and the test after it, in
`crates/sdk/tests/bare/writes.rs`.

**Cost.** A few small reads for each written file. A program that cuts or overwrites a log to reuse it now ends with `io`,
since that looks just like a restored backup. It must start a new log.

**Rejected.** Failing only if the old bytes read as zeros. It would allow reuse, but miss a log that is opened to append,
which leaves no hole.

**Since release 0.7.** `the_next_write_fails_after_damage_that_shows_but_not_after_a_write_that_changed_nothing` in `crates/sdk/tests/bare/damage.rs` replaces those tests.
