# With fanotify, a bare owner acked on after damage through a mapping, or beneath an overlay

Status: fixed. A key-value volume heals. With one copy, damage that is not healed in time is a detected loss.

Found by: the tester of the fixes to damage. It is in release 0.5.

**How it showed.** An idle owner acked 253 more writes to its log of 1 MB.

**Cause.** fanotify reports neither write, and its silence was believed over the change time.

**Fix.** A draft begins by looking at each open log's times, as the store does before an append. If they have moved though the program wrote nothing, the sync reads the log through.

**Test.** `nothing_is_acked_after_damage_to_an_idle_log_through_a_mapping_that_stays` in `crates/sdk/tests/damage/main.rs`.

**Cost.** One more `statx` for each open log and draft.

**What was left.** Such damage during a draft, or in a program that appends before it begins its draft, or during the store's own write. Neither a time nor a report shows it, so only
reading every log at every write would. And a key-value owner that did notice damage ended, and lost a volume that its memory still had.

**Release 0.7.** The promise to ack nothing after damage went, with fanotify and the first test above. A key-value owner [heals](../healing.md). A bare owner has no copy to heal from, so it ends
once the cheap checks find the damage. `crates/cli/tests/cluster/healing.rs` plays the samples `kv` and `sql`, and the loss.

A bare program's [writer](../bare-writer.md) looks at the change time before each of its own writes, so an open draft no longer hides damage. The test is
`the_next_write_fails_after_damage_that_shows_but_not_after_a_write_that_changed_nothing` in `crates/sdk/tests/bare/damage.rs`.
