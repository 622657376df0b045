# A second launch in a container forgot the path that it had been given

Status: fixed
Found by: a tester of [the rule for containers](../directories-in-containers.md). Release 0.7 has it too, but that rule made one route to it worse.

**How it showed.** The machine had the directory at two paths, and unmounted or covered the container's. The program was launched again, and the machine put a copy at that path. Writes were still acked.

**Cause.** The platform judged by the mount's first launch, but each enclave worked the paths out afresh.

**Fix.** The platform owns the mount's origin, and hands it to each enclave. An enclave may look at a path if it has the platform's root.

**Test.** `a_second_launch_watches_the_paths_that_the_first_had`

**Cost.** None. An enclave no longer reads the machine's table at its start.

**What its tester tried.** A second launch stopped acking after an unmount, a cover and the unmount of a parent, with `kv` and with a mounted program. A limited key's program missed the last of those where mounts are private (Z1141), and a program of 0.7 launches under the new platform but watches nothing.
