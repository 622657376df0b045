# A second signing with the new key brought a drained group back

Status: fixed
Found by: a tester of the stores and their tools, on real processes

**How it showed.** One directory signed with a new key, and another then drained two zones. The first retired the old key and signed again. That manifest took the volume back to dropped hosts, and an acked write was lost with them.

**Cause.** The tool asked the stores only at a key's first signing. But a manifest can go back only by its signer floor, which rises later.

**Fix.** Once any key is retired, every signing of a volume with copies asks the stores. Noting the head's key in the register would spare some of that, but tools of 0.7 refuse a new field.

**Test.** `nor_does_a_key_that_has_signed_there_before_once_any_key_is_retired`.

**Cost.** In such a mesh, signing a volume that has data needs its cell and stores in two zones, or `--any-group`.

**What its tester tried.** Its script passes. With a signer floor set, idle, unlaunched and busy volumes were signed, with one zone down too, and a drain finished; a seeded volume that was not yet launched is refused while one other store is down.
