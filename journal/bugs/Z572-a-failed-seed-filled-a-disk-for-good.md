# A failed seed filled a store's disk for good

Status: fixed
Found by: a tester of the stores and their tools, on real processes

**How it showed.** A seed ran out of room. Its hidden folder outlasted restarts and the volume's retirement, and other volumes lost a copy.

**Cause.** The fix of Z546 removed the folder only on success, and no store knew of it.

**Fix.** A seed locks its folder, and removes it after any error. The store removes one that is not locked, at its start and every ten seconds.

**Test.** `a_seeds_folder_is_removed_only_once_its_lock_is_free` and `a_seed_puts_nothing_in_the_volumes_folder_until_it_has_copied_every_file`.

**Cost.** A store has one more thread, which lists its directory every ten seconds.

**What its tester tried.** Its script passes, and an ordinary seed still works. A killed seed was not tried.
