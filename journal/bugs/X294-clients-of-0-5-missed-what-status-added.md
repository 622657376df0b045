# Clients of 0.5 missed the revocation that `status` added

Status: fixed
Found by: the tester of the fixes to cells

**How it showed.** That release's `proof check` believed the revoked machine.

**Cause.** Y61's fix wrote to a folder within `floors`, which that release does not read.

**Fix.** It writes to `floors` itself. So later cells start with those floors too, as they would have by asking the cells.

**Test.** `clients_get_a_revocation_that_every_cell_has_and_the_directory_lacks`.
