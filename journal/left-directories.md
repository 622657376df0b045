# The directories that a waiting node has left

Release 0.7 deleted this mechanism, for [one home for each member](one-home.md).

## The problem

A node that waits to resume may be given a copy of its disk. If it acks there, the old disk holds a whole log that lacks those writes (X152). It cannot delete that log before it has the baton and a new
checkpoint, and it may be restarted before then (X233). A list of bare paths had five more bugs, since a path does not say what has become of a disk (X310, X313, X342 to X344).

## The rule

The supervisor owns each left directory that has a checkpoint, by its path and its mount. It lends one to the node for each attempt at the deletion. Within a launch, only that deletion lets the node ack.
Between launches a directory also leaves the list if it is gone from its path, or its disk is unmounted.

| Option | Outcome |
|---|---|
| Have each log name its own directory, so that a copy shows its source | Not built. A stop, a copy from a read-only disk and a start must keep working. |
| Move the files for the operator | Not built. It would race the operator's own copy. |
| Keep the list with the keeper, which lasts as long as the baton | Not built. Keepers of 0.5 would have none. |
| Keep the directory open until its log is deleted | Its disk could not be unmounted. It is still held until the first attempt, which follows a rename or a mount over it. |
| Go on as soon as the disk is unmounted | Not built. An unmount for `fsck` is no promise that the disk is gone. |
| Refuse a launch beside a left disk that fails | Deleted. It kept down a node that only had to join. |

Under a supervisor of 0.5, a node holds the directories that it has left itself, and a restart forgets them.
