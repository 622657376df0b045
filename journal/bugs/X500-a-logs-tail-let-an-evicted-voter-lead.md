# A log's tail let an evicted voter lead, and fork the log

Status: fixed, by undoing its cause

Found by: the tester of the fix for [Y92](Y92-two-second-launches-held-the-longest-logs.md), which caused it. No release had it.

**How it showed.** On real nodes, a voter was cut off and evicted. It then took a peer's uncommitted entries, won by the old voters, and committed another entry at a committed index, in 11 runs of 11.

**Cause.** The Raft library applies a change of voters when it commits. That is safe because an append that brings a second change also says that the first is committed. The tail said no such thing.

**Fix.** The message and its rule are deleted, so there is no test of its own.

**Cost.** Y92 stays open.
