# A repeated `delete` ended `vault` on a nearly full disk

Status: fixed

Found by: the third tester of the clients.

**How it showed.** The first was acked, and the same request then failed with `io`.

**Cause.** It saved the tombstone again, and a write that frees nothing is no deletion.

**Fix.** A repeat only reads.

**Test.** `a_small_vault_deletes_a_key_and_says_so_again_though_no_checkpoint_fits`.

**Cost.** None.
