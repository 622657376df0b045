# `sql` saved half of its first transaction after an outage

Status: fixed

Found by: a tester of the clients

**How it showed.** A client sent `BEGIN`, a debit, a credit and `COMMIT` together, as its first requests. The first two timed out, and the
credit was committed alone. Release 0.3 had it too.

**Cause.** The first request opened the database and waited for the mesh. If that failed, the request never ran, so no failed
transaction was left to refuse the rest.

**Fix.** Opening reads nothing, so it no longer waits. If it fails for any other reason, every request fails.

**Tests.** `an_outage_at_its_first_requests_saves_no_half_of_a_transaction`, in `crates/cli/tests/cluster/sql.rs`.

**Cost.** None.
