# The manual's server fenced its running copy, and then could not bind its port

Status: fixed

Found by: the review of release 0.4.

**How it showed.** `visit_counter` was launched beside a running copy, on the same address. It fenced that copy and died of "address in use", so nobody served.

**Cause.** It claimed first, and bound after.

**Fix.** `SharedPort` binds with `SO_REUSEPORT` before the claim, and listens after it. The HTTPS server uses it too. A port that the kernel chose is now shared as well.

**Test.** `a_server_takes_its_address_from_its_host_and_frees_it_when_fenced_while_idle`, in `crates/cli/tests/cluster/examples.rs`, launches on the running copy's address,
and on one that a stranger has.

**Cost.** Two volumes of one user that are given one port both get it, with no error.
