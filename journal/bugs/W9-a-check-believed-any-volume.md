# `proof check` and `attest` believed any volume by default

Status: fixed

Found by: the audit of release 0.5. It is in release 0.5.

**How it showed.** A decoy volume's proof of a deletion passed while the real key still signed.

**Cause.** A missing name meant any name.

**Fix.** Both commands need `--manifest`, or `--program` and `--volume`, and otherwise exit 2. `--any-program` and `--any-volume` waive one each. The libraries always needed both.

**Tests.** `attest_gives_a_pin_only_for_the_expected_program` in `crates/cli/tests/cluster/https/attesting.rs`, and `a_deletion_proof_is_checked_offline_and_any_change_to_it_is_caught` in `crates/cli/tests/cluster/proofs.rs`.

**Cost.** Scripts that named neither must do so.

**What its tester tried.** Their scripts pass, and reading the code gave no further way in. No variation was run.
