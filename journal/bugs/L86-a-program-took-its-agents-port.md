# A waiting program connected to itself, and its agent could not start again

Status: fixed

Found by: a tester of long outages

**How it showed.** An agent on 127.0.0.1:40000 with 200 idle programs was stopped for 90 s. Each new agent then exited with "Address already
in use", since one program held a connection from that port to itself.

**Cause.** Linux may pick the dialled port as the source, if it is in the ephemeral range and free. TCP then connects the socket to itself.
Programs kept such a link for ever. Relays, nodes and tools would close theirs, but a closed connection can keep its port for a minute.

**Fix.** All three places that dial pass their socket through `refuse_self_connection`, in `crates/io`. It resets such a connection, and
reports it as refused.

**Test.** `no_caller_keeps_a_servers_port_by_connecting_to_itself`, in `crates/cli/tests/cluster/relays.rs`. It runs in a network with one
ephemeral port, and is skipped with a warning where `unshare -Urn` or `ip` is missing.

**Cost.** One system call for each dial. Any process's connection to somewhere else can still be given a free port of that range, so the manual
says to keep servers out of it.
