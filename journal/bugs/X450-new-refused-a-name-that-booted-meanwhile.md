# `--new` refused its own name if that booted before the command ended

Status: fixed, and its mechanism and test have since given way to [request ids](../request-ids.md)
Found by: the tester of the redesign of `--new` and of pending floors

**How it showed.** A program was launched as soon as its manifest was there. The command exited 2, and so did its retry. It came with the last fix of N03, and is in no release.

**Cause.** The last entry refused a used name, as the first does.

**Fix.** It passes over one. Excusing a retry too brought X492, and was undone.

**Test.** `a_volume_may_boot_before_its_name_is_taken`.

**Cost.** If another directory finishes a name and boots it, all between the two entries of one run, both succeed.
