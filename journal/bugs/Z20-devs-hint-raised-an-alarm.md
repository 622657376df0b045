# The command that `dev` suggested raised an alarm after the README's

Status: fixed

Found by: a model that followed the README as a new user

**How it showed.** The README boots the volume `notes` on the disk `notes`, and `dev` suggested the same volume on `mesh/notes`. Whichever came second was refused as `missing`.

**Fix.** `dev` suggests a volume that no page of the manual uses. Suggesting the README's disk would have been wrong from any other working directory.

**Test.** `the_command_that_dev_suggests_works_after_the_readmes`, in `crates/cli/tests/cluster/dev.rs`.
