# A revocation that was taken back stayed in the clients' floors

Status: fixed
Found by: the tester of the fixes to recovery

**How it showed.** A client with a fresh copy of `floors` refused a true proof, from a machine whose revocation was no longer pending.

**Cause.** That copy was written only when a floor was added.

**Fix.** Since the fix of X104, `status` and `config check` bring the copy up to date. The withdrawal and the runbook say to run `status` after deleting the files.
Since a withdrawal now deletes nothing, the tester's script needs one more line, which deletes the files that the withdrawal names. With that it passes.

**Test.** `the_clients_floors_lose_a_revocation_once_its_file_is_deleted`, in `crates/cli/tests/cluster/recovery/spent_orders.rs`.

**Cost.** The copy is stale between the deletion and that command.
