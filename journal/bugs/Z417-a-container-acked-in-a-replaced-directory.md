# In a container, writes were acked in a directory that had been replaced

Status: fixed
Found by: a tester of the core

**How it showed.** The volume's directory was bound into a container, and the machine put a copy in its place. Twenty more writes were acked, and the next launch was `stale`.

**Cause.** The enclave cannot follow the container's path, and the link in `/proc` of a bind mount's root keeps its text when the source is renamed.

**Fix.** If the host has another mount namespace, the platform sends the enclave the host's `mountinfo`, after the handover. The mount's root in that table follows a rename of the source or of any parent. `Dir::check_in_place` compares it, so nodes and stores gain too. An older enclave never reads the message, and an older platform shuts the socket.

**Test.** `it_acks_nothing_more_once_the_machine_has_replaced_what_is_bound_there`

**Cost.** One read of the table for each sync, only in such a container: about 15 µs of CPU for a table of 20 mounts.

**Rejected.** If `run` polled the table, writes would be acked between two polls. If the platform opened the directory again by the machine's path, the enclave would get past a read-only mount and the modes of the directories above.

**What remains.** It needs a platform of 0.8 that can see the host's process.

**What its tester tried.** A rename ends the program, as it should. But a new disk that is mounted at the bound path, or a relaunch inside the same container, still gets writes acked (Z580).
