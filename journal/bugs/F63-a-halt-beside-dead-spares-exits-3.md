# A root halt that stopped every voter exited 3 beside dead spares

Status: fixed

Found by: a tester of the fixes to recovery

**How it showed.** Three voters halted and two spares were down. The command said that the silent seats could be a majority.

**Cause.** It compared the silent seats, spares too, with the number of voters.

**Fix.** The command first asks for a signed review. If that shows no open change of voters, and most of its voters confirm
the halt, the silent seats do not matter. The seats' own statuses would not do: two hosts of five could claim to be two
voters of three.

**Tried.** A lead said that the first halt of five voters of mixed releases mostly exits 3. With 0.2 or 0.3 beside this
release, 12 halts by the signing key after three nodes were killed or restarted all exited 0, as did 2 root halts with 0.3.
A root halt beside two nodes of 0.2 exits 3, truly: they cannot read it, `draft-halt` warns of that, and `recover halt` then
stops them.

**Tests.** `a_halt_of_every_voter_succeeds_though_the_spares_are_silent` in `crates/cli/tests/cluster/recovery/halts.rs`.

**Cost.** One review before a root halt, which a closed cell makes wait a second or more.
