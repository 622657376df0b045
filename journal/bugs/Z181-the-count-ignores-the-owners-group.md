# The count ignores the owner's group

Status: fixed
Found by: draining a host under a running owner, on real processes

**How it showed.** A host was drained, and a standby was started with the new manifest while the owner kept the old one. The new store fetched the volume, so `volume copies` showed three copies and the old
host was stopped. `stores safe-to-stop` then called a second host safe. Once that stopped, the owner's writes failed with `unavailable`. In a run where the new standby was still there, it took over within two seconds, with every acked write.

A standby that keeps the old manifest has the opposite fault. It says that it is ready after the volume has been written with a new group. When the owner dies, it ends with `version_too_low`, and fences nobody.

**Cause.** The count asks the group that was last signed. A store mends for any manifest that it has seen, but an owner sends only to the stores of its own.

**Fix.** A store reports the group that the head names, and the tools count in that one. It refuses a standby whose group that has replaced, and the standby ends once two zones have.

**Tests.** `copies_are_counted_in_the_owners_group_and_a_standby_ends_once_its_own_is_replaced` and `a_standby_ends_as_soon_as_the_head_names_a_later_group`
