# A replayed receipt passed for a newer key's activation

Status: fixed

Found by: the review of release 0.3, by reading

**How it showed.** `recover apply` with the newest key exited 0, because the first seat's host answered with the older
key's receipt. Programs that the newer key had signed stayed refused.

**Cause.** The receipt's subject is the activation alone, whoever signed it.

**Fix.** After the receipt, the tool asks the voters for the activation, as a program does. It ends only when a majority
shows one by a key at least as new, and otherwise sends it again by way of the next seat. One seat is not enough, since
any host that was sent the activation can show it.

**Rejected.** Putting the serial in the subject. Older tools and nodes would not recognise each other's receipts.

**Test.** `an_old_receipt_does_not_pass_for_the_activation_by_a_newer_key` in
`crates/cli/tests/cluster/recovery/one_host.rs`.

**Cost.** One review and one round of queries for each activation of a successor.
