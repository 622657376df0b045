# Jobs with their own keys stalled each other's creations

Status: fixed
Found by: a tester of release 0.4

**How it showed.** In a mesh of several cells, a few jobs together created under one volume in ten seconds, and a bulk creation could starve beside one small job.

**Cause.** Each creation needed an unbroken run of order numbers in every cell. Any other order broke it, and the cell then held the next number for the loser.

**Fix.** [A name bears its cell's tag](../tagged-names.md), so an entry needs one cell and no number.

**Test.** `jobs_with_their_own_keys_create_volumes_beside_a_bulk_creation_and_use_no_order_number`.
