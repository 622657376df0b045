# `cargo test --release` did not compile

Status: fixed
Found by: the review of release 0.3

**Cause.** The simulator called a planted bug's hook in every test build, and the hook exists only with debug assertions.

**Fix.** The call has the hook's own condition.

**Test.** `.ci/run` type-checks every target with the release profile.

**Cost.** That check's time in CI.
