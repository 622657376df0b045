# A test rebuilt the libraries that other tests were using

Status: fixed
Found by: a developer, from a failure of CI on a busy machine

**How it showed.** Doctests failed with "extern location for ring does not exist".

**Cause.** The tests of the examples run `cargo build`, which inherited the variables that Cargo sets for a test. `ring` names
those in `rerun-if-env-changed`, so it and all that depends on it were built again, and once more by the next outer command.

**Fix.** The inner command gets none of them, and asks for the workspace's features, so it finds its work done.

**Test.** None of its own. After the examples' tests, `ring`'s files keep their times, where before they changed.

**Cost.** None.
