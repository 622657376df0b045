# A client with a current copy of `floors` still believed a machine whose revocation was pending

Status: fixed

Found by: the tester of the fixes to boots and verifiers. It is what S41's fix had left.

**How it showed.** Either 0.5's tools had made it pending, or the client still had an old copy of `cells`.

**Cause.** Only a new order wrote `floors/cells`, and a client with the cells' own folders did not read it.

**Fix.** Clients always read it. `status`, `config check` and a withdrawal write it too.

**Test.** `the_folder_that_clients_get_has_a_revocation_that_is_only_pending` in `crates/cli/tests/cluster/https/attesting.rs`.

**Cost.** It caused [X130](X130-status-wiped-a-pending-revocation.md).

**What its tester tried.** Its script passes in both forms. But `status` or `config check` on an older copy of the mesh directory now wipes the pending revocation from its new `floors` (X130).
