# A first spill that did not fit never ended, and deletions stopped

Status: fixed

Found by: three testers, of large volumes, of clients and of recorded calls

**How it showed.** `kv` filled a disk of 240 MiB. From 128 MiB on, puts were told to try again for ever, and in the end deletions timed out too. One batch of 30 MB did the same to a signed space of 100 MiB.

**Cause.** The table was frozen though its spill could not fit. Deletions go to the next table, so they never shrank the frozen one.

**Fix.** [The rule](../room.md) refuses the write that would take a table past the room for its spill, with `too_large`. A table that is already too large, from release 0.7, is not frozen until deletions have made it fit.
A spill or a merge that has found the disk full no longer counts as making room.

**Tests.** `a_first_spill_that_would_not_fit_is_never_begun` and `a_volume_that_is_already_too_full_refuses_growth_and_gets_out_in_one_launch`, in `crates/program/sdk/tests/volume/room.rs`. In signed space,
`and_out_of_its_signed_space` in `crates/cli/tests/cluster/room.rs`.

**Cost.** A volume with one copy needs about 270 MiB to pass 128 MiB.

**What its tester tried.** Volumes passed their first spill or were refused before it, and three that 0.7 had left in a stuck spill got out by deleting. But refused writes that are tried again starve that spill, and a mount hangs in it (Z625).
