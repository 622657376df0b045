# The simulator called a sound ack unsafe

Status: fixed

Found by: seed 40222304 of the simulator, at 6e06c27

**How it showed.** "An ack before a majority of each set of voters had synced it", in one seed of about 230,000.

**Cause.** The check was wrong, and the node was right. A late copy of an old write reached a voter in a change of voters, and it answered with the
newer record that it had applied. Three of the five old voters had synced that entry, and it came before the change, so every later leader has it.
The check lets off what the log has, but looked only in the answering node's log. That node's disk was full, so its log had stopped.

**Fix.** For a node whose log has lost writes, the check also accepts an entry that it has applied, and that a majority of one set of its voters has synced.
A second reader replayed the seed and agreed, but showed that a first version, without "applied", would have let an uncommitted entry pass.

**Test.** At 6e06c27 the seed fails without this change, and passes with it. Later changes to the SDK give that seed another course, so it is not a test of the
project. The planted bugs are still caught. `a_full_disk_excuses_only_an_ack_that_is_applied_and_in_a_majoritys_logs`, in
`lab/sim/src/audit/durability.rs`, deals out logs to make the case. It fails with the old check, and with the first version.

**Cost.** None.
