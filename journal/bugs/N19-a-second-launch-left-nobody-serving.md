# The manual's server fenced its running copy, and then could not bind its port

Status: fixed

Found by: the review of release 0.4.

**How it showed.** `visit_counter` was launched beside a running copy, on the same address. It fenced that copy and died of "address in use", so nobody served.

**Cause.** It claimed first, and bound after.

**Fix.** `SharedPort` binds with `SO_REUSEPORT` before the claim, and listens after it. The HTTPS server uses it too. A port that the kernel chose is now shared as well.

**Test.** `a_server_takes_its_address_from_its_host_and_frees_it_when_fenced_while_idle`, in `crates/cli/tests/cluster/examples.rs`, launches on the running copy's address,
and on one that a stranger has.

**Cost.** Two volumes of one user that are given one port both get it, with no error.

## Two volumes on one port

That cost was a bug: a client that did not attest was answered by either volume. A launch now holds a shared lock on one byte of its network namespace's file, chosen by its
address and its volume, and is refused before its claim if another volume has one for an address that overlaps. C and Python get `SharedPort` too, and the example in the SDK's guide binds first.

| Option | Why not |
|---|---|
| An abstract Unix socket | A confined enclave can make none. |
| A lock that `run` holds | It does not know a port that the kernel chose. |
| A note in the volume's directory | A launch on a replica could not share the port. |

It only prevents accidents. A program of 0.5, or one that sets `SO_REUSEPORT` itself, holds no lock, and any local user could hold a false one.

**Tests.** `another_volume_is_refused_the_port_before_it_claims` in `crates/cli/tests/cluster/https/handover.rs`, `confined_services_share_a_port_only_on_one_volume` in `crates/cli/tests/cluster/confinement.rs`, and `test_only_launches_on_one_volume_share_a_port` in `bindings/tests/test_services.py`.

**What its tester tried.** Another volume was refused the port on the same address, on both wildcards and on the mapped address. C and Python were not tried.
