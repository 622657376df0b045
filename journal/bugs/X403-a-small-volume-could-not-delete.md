# A volume under 512 KiB could not delete on a nearly full disk

Status: fixed

Found by: the third tester of the clients. It is in release 0.5.

**How it showed.** With 300 KiB free, five launches of a vault of 492 KB failed their `delete` with `io`. One of 738 KB was acked.

**Cause.** A launch's first deletion went before its checkpoint only if the state was large. A small checkpoint was taken to fit.

**Fix.** That exception is deleted.

**Test.** `a_small_vault_deletes_a_key_and_says_so_again_though_no_checkpoint_fits`.

**Cost.** One more empty write, if a launch of a small volume begins with a deletion.
