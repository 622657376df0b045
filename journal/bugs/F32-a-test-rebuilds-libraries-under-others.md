# A test rebuilt the libraries that other tests were using

Status: fixed
Found by: a developer, from a failure of CI on a busy machine

**How it showed.** Doctests failed with "extern location for ring does not exist".

**Cause.** The tests of the examples run `cargo build`, which inherited the variables that Cargo sets for a test. `ring` names
those in `rerun-if-env-changed`, so it and all that depends on it were built again, and once more by the next outer command.

**Fix.** The inner command gets none of them, and asks for the workspace's features, so it finds its work done.

**Test.** `an_examples_build_inherits_none_of_cargos_variables_that_would_rebuild_a_library`, in `crates/cli/tests/cluster/examples.rs`.
It reads which variables the build scripts watch. Comparing the files' times would fail wherever the inner build has real work.

**Cost.** None.

**Seen to fail.** With no variable removed.
