# A permit was granted just after a voter had fallen silent

Status: fixed

Found by: a tester of the core

**How it showed.** One voter of three was paused, and `order permit` for another exited 0. Stopping that one stopped every write.

**Cause.** The leader counted any heartbeat of the last 300 ms, for a revocation too.

**Fix.** It calls the roll when such an order arrives, and counts only the answers (`member/voter_stops.rs`). A permit is
refused if they have not all come within a second.

**Test.** `no_voter_is_taken_away_just_after_another_has_fallen_silent` in `crates/mesh/tests/cell/voter_stops.rs`.

**Cost.** One round trip for each permit, and each revocation of a voter's machine.
