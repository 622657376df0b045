# A machine that may not choose TCP Reno dropped every connection

Status: fixed
Found by: the review of release 0.3, by reading

**How it showed.** With a route that locks another congestion control, no cell was founded, and nothing was logged.

**Cause.** The refusal of an option that only serves speed failed the connection.

**Fix.** That refusal is ignored.

**Test.** `a_mesh_serves_where_its_routes_forbid_another_congestion_control` in `crates/cli/tests/cluster/dev.rs`.

**Cost.** None.
