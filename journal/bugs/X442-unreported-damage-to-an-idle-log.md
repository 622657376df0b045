# With fanotify, a bare owner acked on after damage through a mapping, or beneath an overlay

Status: partly fixed (open if an append of the owner's own hides the damage)

Found by: the tester of the fixes to damage. It is in release 0.5.

**How it showed.** An idle owner acked 253 more writes to its log of 1 MB.

**Cause.** fanotify reports neither write, and its silence was believed over the change time.

**Fix.** A draft begins by looking at each open log's times, as the store does before an append. If they have moved though the program wrote nothing, the sync reads the log through.

**Test.** `nothing_is_acked_after_damage_to_an_idle_log_through_a_mapping_that_stays` in `crates/sdk/tests/damage/main.rs`.

**Cost.** One more `statx` for each open log and draft.

**What is left.** Such damage during a draft, or in a program that appends before it begins its draft, or during the store's own write. Neither a time nor a report shows it, so only
reading every log at every write would. `known_issue_damage_that_is_not_reported_stops_the_very_next_write` in `crates/sdk/src/os/directory.rs` shows it.
