# A newer key brought a drained group back

Status: fixed
Found by: a tester of the operator's tools, and a reviewer for the second route, on real processes

**How it showed.** An old copy of the mesh directory signed a drained group with a new key. That manifest claimed the volume, and two dropped hosts alone got a write acked.
Even once it had been refused, a launch of the present group under the old key let it in again.

**Cause.** Groups were ordered by their key first, and each launch recorded its own key, whatever the head named.

**Fix.** The program's enclave takes another group only if it has a higher number and no older key, or if its manifest's floors retire the head's key. It never records a lower key for the same group.
Stores use the same rule. A boot now judges only the last group in its logs, since the rule is not transitive. [The design](../group-order.md) has the options.

**Tests.** `only_the_heads_group_or_a_later_one_may_take_the_volume`, `an_older_keys_launch_of_the_same_group_lets_no_refused_manifest_in`, and in the simulator `a_newer_key_brings_no_drained_group_back`,
`nor_does_an_older_keys_launch_of_the_present_group` and `a_key_that_retires_a_thiefs_takes_the_volume_back_from_the_highest_number`. The simulator and the model of drains catch the planted bugs `NewerKeyOutranksTheGroup` and `OlderKeyLowersTheGroup`.

**Cost.** No format changes. A new key takes a volume back from a thief's group only if the old key was retired before the signing. Programs of 0.7 keep the old rule.

**What its tester tried.** A key's first signing from an old directory is refused, and a program of 0.7 follows a drain among new stores. But a later signing, once the old key is retired, asks no store, and lost an acked write (Z573).
