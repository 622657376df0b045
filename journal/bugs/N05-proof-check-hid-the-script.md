# `proof check` showed only a script's interpreter

Status: fixed

Found by: a tester who ran a fleet of ten cells as a new user

**How it showed.** One Python script deleted a key, and another only said so. Their reports were the same.

**Cause.** Manifests gained further files, and the report still showed only the image. It never showed the arguments, which choose what an image does.

**Fix.** It shows each file's hash, the arguments, and one digest of those and the image. `--release` pins that digest, which `manifest program` prints.
`--image`, `--file` and the arguments compute it from the auditor's own copies.

**Rejected, on paper.** A flag for each part. A pinned script proves nothing if the arguments are `-c OTHER script`, so the pin is all or nothing.

**Test.** `a_proof_shows_and_pins_all_that_its_program_ran`, in `crates/cli/tests/cluster/proofs.rs`.
