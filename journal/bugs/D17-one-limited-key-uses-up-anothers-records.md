# One limited key's boots use up every other limited key's records

Status: open

Found by: the review of release 0.3, by reading

**How it shows.** With a limit of 32 records, one limited key boots 30 volumes, and another's first volume is `cell_full`.
At the default limit that takes 15,000,000 boots. Unlimited keys keep the last sixteenth, and no data is lost.

**Cause.** Only records that a key's orders add are charged to it. A claim names its key's serial and not the key, and
programs of earlier releases echo that `Caller` in every frame, so it cannot gain a field. Keys can share a serial.

**Test.** `known_issue_one_limited_keys_boots_use_up_the_records_of_another` in `crates/cli/tests/cluster/cells.rs` is
expected to fail.

**Ruled out, on paper.** Charging by serial or program name: keys share the first, and a thief picks the second. Counting
hellos at each node: hedged and replayed ones would be charged to honest keys many times, and a node that is cut off
reports none.

**The fix to try.** A node that gets a limited key's hello for a volume with no record has the log create the unborn
record, charged to that key, before it sends the welcome. Such a session then never needs to create one. That makes
handshakes wait on the log and needs a new kind of entry. It also lowers what a lone limited key may create today.
