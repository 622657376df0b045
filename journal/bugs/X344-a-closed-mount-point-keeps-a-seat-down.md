# A mount point that the service may not read keeps a seat down after the unmount

Status: fixed
Found by: the tester of the fix of X313, which caused it

**How it shows.** The launch is refused with the advice to unmount a disk that is gone.

**Cause.** The supervisor cannot tell a closed mount point from a closed disk.

**Fix.** [The list](../left-directories.md) names each directory's mount, so the kernel's table of mounts says which it is.

**Test.** `an_unmounted_disk_is_forgotten_though_its_mount_point_is_closed`, in `crates/supervisor/src/left_dirs.rs`.

**Cost.** None.

**What failed.** The first fix only changed the advice.

**What its tester tried.** It was only read.

**Since 0.7.** The lists of left directories are gone, and so are the tests named above. [A parked member resumes only in its own directory](../one-home.md), which `crates/cli/tests/cluster/parking/copies.rs` tests.
