# `dev --recover` failed after a node's machine was revoked

Status: fixed
Found by: a tester of the operator's tools

**How it showed.** It said to name the seat with `--without`, which `dev` lacks, and the mesh never opened again.

**Cause.** It planned with every seat, and then waited for a healthy cell.

**Fix.** It leaves out each seat whose machine the directory or a log has revoked. It then waits only until every cell is open
and no node is joining.

**Test.** `a_mesh_is_recovered_without_a_node_whose_machine_was_revoked`.

**Cost.** None.
