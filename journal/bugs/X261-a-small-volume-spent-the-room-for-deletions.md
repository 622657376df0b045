# A small volume spent the room for deletions on puts

Status: fixed

Found by: the tester of full disks

**How it showed.** 18 launches each had a put acked, and then no deletion fitted.

**Cause.** A record that ended a checkpoint was exempt, and each launch's first write ends a small one.

**Fix.** Only deletions are exempt.

**Test.** `only_a_deletion_is_acked_on_a_disk_that_is_nearly_full`, in `crates/sdk/tests/volume/space.rs`.

**Cost.** None. A volume under 512 KiB needed room for its checkpoint in order to delete, until X403.

**What its tester tried.** The first script, once.
