# The limiter spent attempts unsaid, and all of them in an outage

Status: fixed

Found by: the review of release 0.3, by reading.

**How it showed.** A right PIN got `fenced` or `too_large` with `"in_doubt": false`, though its charge had landed. And three
tries of the right PIN during one outage locked the account for ever.

**Cause.** A guess is a charge and then a refill, and the client got only the refill's error. A refill could need one more
byte than the charge had left. Every charge that timed out still landed when the cell came back.

**Fix.** Every error after the charge is in doubt. `remaining` is padded to the width of `attempts`, so a record keeps its
size. After a guess that failed in doubt, the next waits for a confirmed read before it charges.

**Tests.** Three of those in `crates/programs/src/limiter/tests.rs`.

**Cost.** One more round trip for the first guess after a failure. Release 0.3 reads the padded record. On a full volume, a
record that 0.3 left short may need one byte for its charge, which is then refused and spends nothing.

**Rejected.** A refund after a failed charge: on a locked account the charge writes nothing, so a host that timed it out
would gain a guess. One attempt for each outage is beyond any fix, since nobody can tell a charge that was examined.
