# A log line said again that a node acks nothing

Status: fixed, and never released
Found by: a test that failed by chance

**How it showed.** A node whose directory had been renamed logged that it "acks nothing until it has followed that path". The test of those words failed whenever the supervisor saw the change before the log's thread did.

**Cause.** That line was new. If a power cut takes the line after it, an operator could read it as proof that the old disk has every ack.

**Fix.** It says "acks late or not at all", as the lines of the other faults do.

**Test.** `a_node_says_when_it_may_ack_on_a_new_directory_and_never_denies_it`, in `crates/cli/tests/cluster/node/disks.rs`.
