# One home for each member

## The problem

A recovery takes a whole log for its member's latest. So a member must never ack while a log that it once wrote lies on another disk, or while its data path leads to a copy.

A running node can see to that, since it holds both directories open. For parked members, 0.6 kept [lists of the directories that a seat had left](left-directories.md), and guessed from paths
and mounts what had become of each. Those lists had over a dozen bugs. Scripts on real processes then lost an acked deletion in four ways (Z1, Z2, Z3 and X460). The plainest needs no fault at all:
stop two parked nodes, copy their disks, and start them. No list can see that.

## The rules

1. A member's `.home` file names the directory that it writes in, and a launch resumes the member only there. The operator's `node --adopt-copy` is the one way to change that while the member is parked.
2. A node that changes disks deletes the old directory's `.home` file with its checkpoints.
3. The supervisor tells the node that the path leads elsewhere before it tries to follow. The node counts no sync from then until it has followed the latest change, and never one from the directory that it has left.

This deleted the lists, their extended attribute, the reading of the table of mounts, and the lender with its inotify watch, which came to over 400 lines.

## Where a member may resume

| Option | Outcome |
|---|---|
| Restore the undone fix of X460, a third place for the list | It closes one way of four. |
| Never let a member change directories | All of a cell's equal disks fill together, and would then need a recovery. The live change guesses nothing, so it stays. |
| Put the directory's numbers in the baton | A launch reads the baton only after taking it, and keepers outlive releases. |
| A file with the device and inode numbers | A disk in the old one's slot has both numbers, since every ext4's root is inode 2. Two fresh images on one loop device did. |
| **Those, the file system's id and the directory's time of birth** | Chosen. Only a clone of the block device, under the same device number, still passes. |
| Also tie the file to its own inode | Files that are restored into their own directory would need an adoption, though no second log exists. |

A resume in the member's home does not write the file, and so needs no more syncs or room than before.

A log of 0.6 has no such file, so a missing one must pass below level 7. The level is taken from the log itself, which the baton vouches for. It does not pass once the launch has left a directory with a log,
or a supervisor of 0.6 has said that the seat did. Otherwise an upgrade would lose the protection that 0.6's lists gave.

## A recovery reads the home too

At first no recovery read the file, because release 0.4's record of disks had been read by recoveries and had [thirteen bugs](marks.md). That left [Z66](bugs/Z66-a-copy-at-a-running-nodes-path.md): a copy at a running node's
path passed for its log after a power cut. That record lay beside the directory, and the supervisor inferred from it where the node had written. The `.home` file is the member's own statement, so nothing is inferred.

4. A recovery counts a log outside its member's home as damaged. Its contents are still used, and an adoption makes it whole.
5. After a change of directory, the node claims the new one only once its checkpoint has replaced whatever was there. It deletes its old log, and acks, only after that.

Rule 5 is needed because a full disk has room for a new `.home` file in place of the copied one, and none for a checkpoint. A power cut between the checkpoint and the claim leaves a true log in doubt, while the old disk still has every acked write.

| Option | Outcome |
|---|---|
| Have the node delete the copy first | It cannot on a disk that takes no writes, or if its supervisor is paused. It would also destroy the best log that is left if the old disk were dead. |
| A lease from the supervisor | It is a timer, and does nothing for a copy that was outdated before the path changed. |
| Only tell the signers of the copy | The loss would remain the default. |
| Doubt every copy | It would add a step to copying in a dead machine's log. The plan already asks the signers to vouch for that one. |
| **Doubt every copy that the plan would take for a seat's own log** | Chosen. A halted or ended log is spared, since nothing can follow it. |

A copy that was made after the power cut has the very files of one that was made before the last write, had that write not happened. So it needs the operator's word, which is the cost of the rule.
The file is now synced, which adds two syncs to a member's first checkpoint in a directory. A recovery ignores the device's number, which a reboot can change, so a clone of a whole file system still passes.

## How a node stops acking

| Option | Outcome |
|---|---|
| Stop the node | It would lose its memory if it could not park, over what may be a typing mistake. |
| Fail the log, as for a lost file | The log would count as broken, and a path that came back would cost a whole checkpoint. |
| **Go on writing, and hold back the news of each sync** | Chosen. The old directory stays whole and current, so the node can park, and goes on at once if the path comes back. |
| Have the node look at the path itself | An enclave may lack the right to follow it. |

The supervisor looks every 250 ms, on a thread of its own. Its main loop can wait 2 s for the platform and 5 s for a second launch. In the node the news goes straight to the core, since the
thread that locks directories can be waiting for the old disk. With one voter of three lost, another's link was pointed at nothing five times, on a crowded machine.
The last acks came 0, 143, 249, 250 and 257 ms after the change.

A path that leads nowhere counts as leading elsewhere. In 0.6 the node went on acking then (X554), but a disk with a copy may be mounted there at the next boot.

## The model

`lab/models/tests/parking/homes.rs` has one member, three directories, three changes of the path, two writes and two copied files. It finds no violation in 508,336 states, and catches eleven planted bugs. A recovery may read any of its directories in any state.
The simulator has no directories or paths, so it cannot reach these rules.

Rule 2 is not obvious. Without it, a directory that the member has left still calls itself home, and files that are copied back there resume before their own `.home` file arrives.
The model catches that as `LeftDirectoryKeepsItsHome`.

My first guess was that a true adoption is always safe. With no bound on copies, the model found two ways to a second home, and it now assumes both away:

- The operator empties the old directory, adopts a copy, and later restores the old directory with its old `.home` file. That is an old disk coming back.
- The operator adopts one directory while a launch is already resuming from another, and later copies that launch's log over it without the `.home` file.

## What a second reader found

Reading the code and trying it on real processes found six faults that are fixed: [Z60](bugs/Z60-a-read-only-disk-with-no-log-kept-a-node-in-old-log.md), [Z61](bugs/Z61-a-missing-mesh-directory-stopped-the-acks.md),
[Z62](bugs/Z62-a-second-launch-kept-the-first-out.md), [Z63](bugs/Z63-a-launch-got-another-directory-than-its-watch.md), [Z64](bugs/Z64-an-empty-home-file-made-a-copy.md) and
[Z65](bugs/Z65-an-upgrade-forgot-a-listed-copy.md). The model has no locks, read-only disks or launches that take time, so it could reach none of them.

| What was done to a parked member's directory | ext4 and XFS | Btrfs | overlayfs, with `xino=off` over two file systems |
|---|---|---|---|
| It was mounted at a second place | Resumes | Resumes | Refuses its upper layer |
| It was unmounted and mounted again | Resumes, on the same device | Refuses | Refuses |
| The kernel dropped its inode | Resumes | Resumes | Refuses |
| It was copied by hard links, or cloned to another device | Refuses | Not tried | Not tried |
| It was copied by a snapshot or by reflinks | Not tried | Refuses | Not tried |

Btrfs has since been given [the numbers of its block devices](bugs/Z1042-a-btrfs-clone-passed-for-the-home.md), so it resumes after a new mount, and refuses a clone on another device.

## What is left

- [A copy of a log of 0.6](bugs/Z67-a-copy-of-a-log-of-0.6-resumes.md) resumes.
- [Overlayfs changes a directory's numbers](bugs/Z68-a-home-loses-its-numbers.md), so a member's own directory may need an adoption, and a clone may not.
- A wrong adoption is an old disk. `after_a_wrong_adoption_a_recovery_from_the_old_disks_loses_writes_and_honest_volumes_refuse` asserts the outcome.
- A supervisor that is paused, or whose look at the path hangs, tells the node nothing. A supervisor of 0.6 tells it only of a change that it could follow.
- A majority whose old disks stay read-only during a live change needs a recovery (J64).
