# A recovery with a waiver could not begin again after a failed opening

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** One machine of three was gone, and only the starting node wrote a log of the successor. That log
stopped every later plan with a waiver, and was too little to recover from.

**Cause.** A successor counted as abandoned only if most of its founders offered and lacked its logs. A vacant one never
offers.

**Fix.** A vacant founder counts as lacking them, once, whether or not its machine offers. But a successor is never
abandoned if a seat with no real founder shows its logs, since only a majority admits a joiner.

**Test.** `a_successor_with_a_vacant_seat_is_abandoned_only_if_it_cannot_have_committed` in
`crates/succession/tests/planning.rs`.

**Cost.** None.
