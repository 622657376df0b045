# A clone of a Btrfs resumed with no adoption, and a recovery from the originals lost writes

Status: fixed

Found by: a tester of the cells and their disks.

**How it showed.** Three parked nodes' Btrfs devices were cloned, and the clones were mounted in their place from other devices. The cell resumed and acked a write. After a power cut a recovery read the originals, and lost that write. It did in 3 runs of 4, and 0.7 has it too.

**Cause.** The `.home` file had the device number that `statx` gives. Btrfs makes one up at each mount, and takes the lowest that is free. So the clone usually got the number that the original had just let go. [Z68](Z68-a-home-loses-its-numbers.md) is the other half.

**Fix.** On Btrfs the file names the block devices. `BTRFS_IOC_FS_INFO` gives the UUID of the directory's file system, and `/sys/fs/btrfs/UUID/devices` their numbers. That needs no privilege, no `/dev` and no table of mounts.
If it fails, the node writes `unknown`, which matches nothing, so each resume needs an adoption. Such an adoption writes the mount's number, as 0.7 did. That number counts until the launch replaces it, which it does before it acks.

So a file that a recovery would take is now rewritten in plain use, at the upgrade. Deleting it first, as before, would have let a power cut or a full disk put a true log in doubt. It is replaced by a rename.

| Option | Outcome |
|---|---|
| `BTRFS_IOC_DEV_INFO` | It gives a path in `/dev`, which the unit hides, and which a link can rename. |
| Match `f_fsid` against the names in `/sys`, with no `ioctl` | That id is the UUID folded in half and mixed with the subvolume's number, so it would be a guess. |
| Always ask for an adoption on Btrfs | It breaks P107 there. It is kept only for devices that cannot be named. |
| **The UUID from the `ioctl`, and the devices from `/sys`** | Chosen. |

**Tests.** In `crates/cli/tests/cluster/parking/new_mounts.rs`, `a_clone_of_a_btrfs_is_no_home_though_its_mount_has_the_same_number`, `a_home_that_0_7_named_on_btrfs_counts_and_the_next_claim_names_its_device` and `a_failed_claim_leaves_a_file_that_a_recovery_would_take` each failed without the fix.
On real processes, three clones that had their originals' mount numbers were refused, and the recovery lost nothing. The model of homes takes a directory's identity as given, so it is unchanged.

**Cost.** The node has one line of unsafe code. Release 0.7 does not know the new line, so a Btrfs node that goes back to it joins as a new member, or needs that release's adoption. A clone can still pass at the one resume that reads a file of 0.7.

**What its tester tried.** Nodes that 0.7 had parked on Btrfs resumed, their clones were refused, and the recovery lost nothing. A device that was added or replaced under running nodes was followed at a SIGTERM, but after an abort the cell stayed parked (Z1140).
