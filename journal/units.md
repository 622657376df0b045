# Units, and the images that a manifest pins

A new user followed the manual under a real systemd, and stopped a service three times. The rehearsal had hidden each fault, since it only imitates the units.

## A pack's image

A pack's manifest pins a binary that the command line does not name: `tallyguard` for a mounted program, and the interpreter for a Python one. Upgrades of the host replace both.

| Option | Why or why not |
|---|---|
| The runbooks sign every pack again at each host's upgrade | One forgotten volume fails weeks later, at its next launch. It does nothing for an unattended update of Python. |
| Each volume's unit runs its own copy of `tallyguard` | It leaves out Python, containers and units of the user's own, and `run` would never be upgraded. |
| The pack holds its file server | Signing again would no longer bring the file server's fixes, and packs' hashes would change with each release. |
| **Signing keeps the image beside the manifests, and `run` finds it by its hash** | Every runbook copies that directory already. The platform still checks the hash, so no promise rests on it. |

`run` takes a file of any name there, so that an operator can add the binary of 0.7 with `cp`.

A store's image is left out. Its manifest is in the mesh directory, which is under version control, and its supervisor has never had to drive another release's store.

## When a unit has started

The units now wait until the platform has launched the program. Waiting for the boot would need a new message from every SDK, and a standby may never boot.
So `deploy` also looks two seconds later, which catches a bad flag or a refused boot on a machine that is not crowded.

## The test

`scripts/check-guide` gives each of eleven machines its own namespaces, cgroup and systemd, and takes its commands from the manual's pages. `ssh` becomes `nsenter`, and `rsync` and HAProxy are real.
Each systemd sees only the journal's units and ours, on a read-only root, and boots in about 60 ms. The test reboots no machine, since systemd's shutdown acts on file systems that the machines share.
It takes about 70 s. It found that a drain fenced the owner, and it showed the cause of the complaints after a recovery.
