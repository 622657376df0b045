# The stores' addresses

## The problem

Nodes and relays follow names, but the parts that came with copies did not. A launch got its stores' addresses once, in its settings
([Z446](bugs/Z446-a-launch-never-learns-new-addresses.md)). A store's supervisor looked up every host of the mesh, and a proxy asked the system for each connection ([Z447](bugs/Z447-stores-and-proxies-need-dns.md)).

## The rule

Whoever dials a name holds an `Endpoint`, which never forgets an address and never makes its holder wait for a second lookup. For an enclave, the host's process holds it, and passes changes on.
`StoreNames` does that for both a store and a program.

## How a running launch hears of a change

These were weighed on paper, and only the last was built.

| Channel | Why not |
|---|---|
| The enclave looks names up itself | It would miss a new numeric address in the config. It has no cache for a start during an outage, and a pack may keep an old `resolv.conf`. |
| The agent answers for stores | One lookup would serve a whole host, but it needs a new envelope, which an agent of 0.7 does not know. |
| The platform passes a message on | It needs new messages in the shim, and so a restart of the platform, which ends every enclave on the host. |
| A socket of `run`'s | From a container, `run` shares no network with its enclave. |
| **A file in the launch's directory** | Chosen. A launch with copies has no other use for that, and it reaches the enclave from any container and through any platform. |

The directory used to be removed before the launch. Now it must have a name, so `run` locks it, and removes those that killed runs have left.

The enclave cannot say that a dial has failed, so `run` looks each name up every 5 s, and every second while it has no address. A store that moves is so lost to its owners for up to 5 s more.

## Whom a store looks up

The hosts of every group that it has been in, and of those that replaced them or that they replaced, since a dropped store must ask the latest homes before it deletes anything.
Numeric addresses cost nothing, so it gets all of those, and an outdated plan then does no harm.

## What it costs

This is the CPU time of the `run` process, from `/proc`, in a debug build on a shared and busy machine. It was not compared with release 0.7.

| Case | CPU |
|---|---|
| Until the boot, five runs | 7 to 12 ms |
| The same beside 1,000 other launches' directories, each of whose locks it tries | 16 to 18 ms |
| Ten idle seconds, one run | 2 ms |
