# A new connection's backup succeeded, and was torn

Status: fixed

Found by: a tester of the clients, with SQLite 3.54 and 3.55. SQLite 3.40 is not affected.

**How it showed.** A backup was its connection's first call, while another connection committed. It succeeded with pages of several commits: half a transaction,
a corrupt file, or a commit that was never acked.

**Cause.** At a backup's second page the guard probed with `SELECT 1`. A recent SQLite reads the schema for that, if it never has, and the end of that read ended the
backup's own transaction. Each later page came from the newest state.

**Fix.** The probes run `VACUUM temp`, which does nothing and reads no schema. The one that looks for our authorizer only prepares `BEGIN`.
And a page that is asked for with no snapshot is refused, so any other such case is an error.

**Test.** `a_backup_that_is_a_connections_first_call_keeps_its_snapshot`, in `crates/sqlite/tests/sealed/connections.rs`. Nothing known reaches the refusal, so no test does.

**Cost.** A program's authorizer can see a `BEGIN` that never runs, where it saw a `SELECT`.

**Rejected.** Reading the schema as a connection opens, which would wait for the mesh, and settles nothing in an empty database. An unknown pragma as the probe, which authorizers often deny.
