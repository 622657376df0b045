# A root halt that stopped every voter exited 3 beside dead spares

Status: fixed

Found by: a tester of the fixes to recovery

**How it showed.** Three voters halted and two spares were down. The command said that the silent seats could be a majority.

**Cause.** It compared the silent seats, spares too, with the number of voters.

**Fix.** The command first asks for a signed review. If that shows no open change of voters, and most of its voters confirm
the halt, the silent seats do not matter. The seats' own statuses would not do: two hosts of five could claim to be two
voters of three.

**Tests.** `a_halt_of_every_voter_succeeds_though_the_spares_are_silent` in `crates/cli/tests/cluster/recovery/halts.rs`.

**Cost.** One review before a root halt, which a closed cell makes wait a second or more.
