# A withdrawn offline `set-program` still gave the volume away in the register

Status: fixed

Found by: the third tester of the operator's tools. It is in release 0.5.

**How it showed.** After the withdrawal, `manifest program` refused the volume's true program.

**Cause.** The register changes when the order is signed, so that an offline directory can sign the new manifests. Nothing took that back.

**Fix.** The cell owns the fact. Where the register would refuse a program, the cell is asked, and its signed word corrects the register.
That also covers an order from another directory.

**Test.** `a_volume_stays_its_programs_if_the_order_that_gives_it_away_is_withdrawn`.

**Cost.** Until an offline order is submitted, the old program can be signed too.

**What its tester tried.** Its script passes. If the old program is signed between an offline order's signing and its submission, the
register turns back, and the new program is refused for now.
