# `run` failed in a container

Status: fixed

Found by: a tester who followed the operator's manual.

**How it showed.** In a PID namespace of its own, `run` failed with "Success (os error 0)". In a network namespace of its own, it found no platform.

**Cause.** There were three. The kernel gives 0 as the id of a peer that is out of sight, which the library's type for credentials cannot hold. An abstract address belongs to one network
namespace. And no process may signal one outside its PID namespace, even through a pidfd, so a stop would not have reached the enclave.

**Fix.** The credentials are read with an optional id. A platform can also listen on [a socket in a directory](../../docs/operate/containers.md). A host whose signal is refused asks the enclave's shim to send it.

| Option | Why not |
|---|---|
| Only a socket at a fixed path | An ordinary user's `dev` cannot write there, and hosts of release 0.6 use the abstract address. |
| A socket in the mesh directory | The platform does not know that directory, which is copied and committed. |
| Put the enclave in the container's namespaces | It would lose the agent on the machine's loopback address, and the host would choose the libraries that it loads. |
| Send every signal through the shim | A shim of release 0.6 ends its enclave at a message that it does not know, and a stopped shim passes on nothing. |

**Tests.** Both in `crates/cli/tests/cluster/containers.rs`.
