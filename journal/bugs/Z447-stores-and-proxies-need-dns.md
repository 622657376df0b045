# A large mesh's stores, and proxies, stopped connecting without DNS

Status: fixed
Found by: a tester of the project's outside assumptions

**How it showed.** With 600 hosts listed by name and DNS down for 30 s, running stores did not dial each other again. With a silent name server, a store that died was
not started again. A proxy whose gate is given by name took no new connection.

**Cause.** `briefing_for` looked up every host of the mesh, on the thread that watches the store, and the resolver remembers only 256 names that nobody holds.
The proxy and `attest` asked the system for each connection.

**Fix.** A store's supervisor holds the names of the hosts that have been in one of its groups, or in a group that replaced one. It waits only for a name's first lookup, and
never forgets an address. The proxy and `attest` use the same resolver as everything else.

**Tests.** `a_store_looks_up_only_its_groups_hosts_and_keeps_their_addresses_without_dns` and `an_attestation_and_a_proxy_outlast_their_name_server`.

**Cost.** A host needs the new plan, and not only the new config, to dial a new peer that is listed by name. An export has both. In a mesh of 2,000 named hosts, a store makes
about one lookup a second, by the code, where it made 67.

**What its tester tried.** Stores restarted and were dialled again without DNS. But a proxy now dials the old address of a name that has moved, so its first client waits 30 s or is reset (Z822).
