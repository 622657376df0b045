# A proxy stayed with a silent owner

Status: fixed
Found by: loading a mounted service with standbys on three hosts, on real processes. It was never released.

**How it showed.** The owner and its store were frozen, which is what a host that has lost its power looks like: it sends no reset. A standby took over in about a second, but the proxy's
clients were served again only after 31 s. When the owner was cut off from the mesh alone, a standby took over and the clients were still not served after 40 s, when the trial ended that fault.
No client got a wrong answer. After a kill, which closes the port, they waited 1.5 to 2.3 s.

**Cause.** The proxy looked for another launch only when a connection to the known one had failed. A silent host fails only at the timeout, and the search then waited for that host's timeout again, with
every other connection queued behind it. An owner that is cut off fails nothing, since its gate accepts and then holds every reply. Connections that were already open hung for ever in both cases.

**Fix.** The proxy knocks at each other address ten times a second. A standby refuses that, and a successor is attested. The proxy then resets its connections to the old launch, and abandons those that it is opening.
A quote replaces only the launch that was known when it was asked for, so a late one cannot bring back an earlier owner.

Having the gate wait for a round before it accepts was the other option. That adds a round to every connection, still waits for a timeout, and leaves open connections hanging.

**Test.** `a_proxy_leaves_a_silent_owner_for_its_successor_on_another_host`
