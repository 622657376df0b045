# Restarting a platform

The platform was each enclave's parent, and the kernel killed them with it. So `systemctl restart tallyguard-platform` on three machines, which is what a package upgrade does, closed a cell.
Hardware has no such fault: enclaves outlive the daemon that helped to launch them.

The parent has two duties. It kills the enclave when its host goes, so that no stray instance holds a port or a volume, and it reports the exit code, by which a supervisor knows a halt from a crash.

| Option | Verdict |
|---|---|
| Refuse SIGTERM while a node runs without a permit | systemd follows with SIGKILL, and a crash asks nobody. |
| Orphan the enclaves | Loses both duties. Programs built with the first SDK also ask the kernel to kill them with their parent. |
| Upgrade by `exec`, keeping the children | Covers neither a crash nor `systemctl restart`, and the parent threads end. |
| One worker process for all of a platform's enclaves | Saves processes, but its death takes them all, and it needs supervising. |
| **A shim process for each enclave, as container runtimes have** | Chosen. It costs one more process and one more `exec` for each launch. |

The shim holds no secret: the platform hands credentials to the enclave over a socket of its own, and only after the shim has told the host of the launch.
So a request that waited in a stopped platform's queue, and whose host has given up, never becomes an instance that could claim a volume.
`dev` still ties shims to their platform, since stopping it stands for a power cut.

## A stopped platform

A timeout was not enough. The request carries the host's standard streams, which stay open in the stopped platform's queue, so whoever read `run`'s output would wait on after `run` had exited.
The host now first sends an empty request, on which any release's platform hangs up, and sends its files only then.

## Half-sent requests

2,000 connections that each sent part of a request held 1.2 GiB. A deadline alone bounds the time and not the memory, and a cap alone lets idle connections keep honest ones out.
At most 32 requests are unread, the oldest is cut to make room, and a host that is cut asks again.
