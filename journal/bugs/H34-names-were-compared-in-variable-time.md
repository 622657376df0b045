# The tag in a bare file's name was compared in variable time

Status: fixed

Found by: coverage-guided fuzzing. It is in release 0.3.

**How it showed.** The target `bare_files` forged a valid name in 22,000 runs. The fuzzer watches each `memcmp`, and so learns what a
host that timed the comparison might. A forged name could make a boot report `mesh_behind`, or offer the loader a file to check.

**Cause.** Names were compared with `==`, and the tags of markers and records with `ends_with`.

**Fix.** Every tag is compared in `format/bare_name.rs`, in constant time.

**Test.** That fuzz target, and `crates/sdk/tests/tag_timing.rs`, which has its own `memcmp` and sees that no true tag reaches it in a boot.

**Cost.** None that we know of.

**Seen to fail.** With `==` put back for names, and again for suffixes.
